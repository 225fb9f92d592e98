# console-1: The console showed a wrong player state, guest and location

Found by an independent, model-run tester.

| Symptom | Cause | Fix |
|---|---|---|
| "is online" after a kick or ban | The panel asked the gateways as soon as the ban was saved, before they disconnected the player. | It waits up to 3 s until no gateway lists the player. A kicked player may log in again, so it assumes nothing. |
| "Join here" after a reload and Leave played as guest 1 | A reload restored the guest, but not the form's number. | The tab stores its last guest number. |
| "Go to 1,000, 500" went to x 1 | Every comma separated coordinates, so 000 was a height. | Commas group thousands if something else separates the coordinates. Leading zeros and heights above 255 are refused. |

`1,200,500` still means x 1, y 200, z 500.

**Tests.** The browser tests "shows a player as offline after a kick or ban" and "joins as the previous guest after a reload and Leave", and `input.test.ts`.
