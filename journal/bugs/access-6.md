# access-6: overflowing token times, and the players' certificate

**Found by.** An independent, model-run tester, without a script.

**Symptom.** A signed `exp` near -2^64/1000 was accepted. The same held for a very large `nbf`.

**Cause.** The JWT library multiplies seconds by 1,000 without an overflow check.

**Fix.** `JwtVerifier` checks the range of both raw claims first.

**Test.** `JwtVerifierTest.refusesTimesThatOverflowMilliseconds`.

**The players' certificate.** `gateway-0-players.pem` could read `/status` and `/metrics`, because the operations port accepted
every certificate of the cluster's authority. The port now treats that common name as anonymous, which also covers
certificates issued earlier. Test: `OperationsPortTest.refusesPlayerEndpointCredential`.
