# Gateways under entities, and short heaps

## Problem

At full size, 35% of the edits of `survival.yaml` failed on 16 cores, and the gateways collected garbage without a break. In `dense.yaml` they collected for a third of the time.
