# access-3: retried edits exhaust a gateway's heap

**Found by.** The independent, model-run tester `access`.

**Symptom.** 349 accounts that omitted their first edit terminated a gateway.

**Cause.** `RetriedEdits` kept up to 127 whole edits per connection, about 1 MiB, to recognize their resends.

**Fix.** It keeps 64 bits of each edit's SHA-256, so an entry has a constant size, and the edit window bounds their number.

**Test.** `RetriedEditsTest.recognizesResendWithoutRetainingPayload`.
