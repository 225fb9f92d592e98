# The console has misleading displays

**Open.** Found in Chromium by an independent, model-run tester. Entities vanish without a hint when the map is zoomed out, a full inventory shows empty slots, and the history reads a passing cart as a machine and a break as air.
Focus and scroll positions are lost or kept wrongly, and searches wait silently in an outage. No fix was tried yet.

**Test.** `console.test.ts` has an expected failure for the break only.
