# client-10: A message arrived twice

Found by the independent, model-run tester `history`. A player who changed gateways received it from both.

**Cause.** A gateway could not tell that a delayed message preceded the login.

**Fix.** Publications carry their commit position, and reach only connections that logged in before it.

**Cost.** A message that was committed during a reconnection is dropped even if it arrives after the login.

**Test.** `MessageDeliveryTest`.
