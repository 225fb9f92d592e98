# access-17: forged anchors move every player to one worker

**Found by** an independent, model-run tester. About 14 rejected edits a second, anchored in other players' areas, merged all of those into one worker's group.

**Cause.** `LoadTracker` linked the anchor's area, which the client chooses freely, to every chunk of the edit, also if the edit was rejected.

**Fix.** An edit links areas only if it was applied, and has used a chunk in the anchor's area or next to it. Rejections are excluded because they can name any chunks.
A player can thus link only areas around those in which the rules let that player act.

**Cost.** Areas that only rejected edits use together are no longer merged.

**Test.** `LoadTrackerTest`.
