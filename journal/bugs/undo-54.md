# undo-54: The preview of one old theft exhausted the console's heap

Found by an independent, model-run tester. Machines had moved the stolen items between two chests for 160,000 steps.

**Cause.** `TransferLog` kept every later withdrawal of each holding on the path, although a walk uses only the first ones. Only the selection counted toward the limit on the heap.

**Fix.** It keeps the first 1,024 withdrawals of a holding, and reads eight times as many whenever a walk passes the last. Those, and the later changes of entities, count toward a `HeapBudget`,
which refuses the undo before the heap is full.

**Cost.** A walk that passes the kept withdrawals scans the trail again.

**Test.** `UndoItemsTest.followsItemsPastMoreWithdrawalsThanOneReadKeeps` covers the further reads. No test measures the heap.
