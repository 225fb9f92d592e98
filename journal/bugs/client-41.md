# client-41: A reconnection moved a player back through a door that was closed since

Found by the independent, model-run tester `w2`. With the movement check, a player walked through a doorway and stood still, and another
player filled it. After a stall 10 s later, the player was on the other side of the wall.

**Cause.** Up to 32 blocks of accepted moves stayed unsaved for any length of time. A resuming client repeats them, and they are checked against the current blocks.

**Fix.** With the movement check, a position is saved 1 s after the first unsaved move.

**Limit.** Moves of the last second can still be checked again, if the gateway crashes or a new login overtakes its save, and their path was blocked before
they are repeated. Removing that second would take a commit before each move is accepted. Trusting the client's position would let it pass any wall.

**Cost.** With the movement check, a walking player who does not edit causes one save per second, instead of one per 32 blocks.

**Test.** `MovementCheckTest.staysBehindDoorThatWasClosedBeforeGatewayCrashed`, which failed before the fix.
