# access-2: a removed key stays valid

**Found by.** The independent, model-run tester `known`.

**Symptom.** A revoked `admin` token granted items 75 s later on its open connection. A malformed, empty or deleted key set
admitted new logins with the removed key.

**Cause.** A connection checked only `exp`, and a failed reload kept the previous keys for all purposes.

**Fix.** An identity remembers the keys that may have signed it, and the connection ends with `UNAVAILABLE` once one has left
the loaded set; the next login decides. While a key set is unreadable, its issuer's logins get `UNAVAILABLE`, and status says
so.

**Alternatives and cost.** `UNAUTHENTICATED` would close every SDK for good during a half-written file. Open connections stay
while the file is unreadable, since a typing error would otherwise disconnect everyone. Tokens without `kid` reconnect when
any key of their algorithm goes.

**Test.** `TokenRenewalTest.endsTheConnectionOfARevokedToken`; `TokenVerifierFactoryTest.revokesVerifiedIdentityWithItsKey`
and `reportsFailedReloadWithoutLogin`. The first fails if the connection's check is removed.

The model-run tester `membership-access` noted a further cost: an unreadable file also blocks renewals, so connections end as their
tokens expire. Accepting a renewal would let the removed key extend its own access.
