# operator-15: `bench --land-claims` reported a false violation of atomicity

Found by a model-run benchmark of [hang-7](hang-7.md).

**Symptom.** `standard.yaml` with `--land-claims` reported `atomicity: unexplained changes`, for block data with the key `claims/member/ID`.

**Cause.** The example's interceptor records a member when a built-in action installs a machine on claimed land, and restores a claim whose
block is replaced. The checker allowed a built-in action only the changes that it defines.

**Fix.** The checker allows those two kinds of block data in any edit. All other data is still reported.

**Test.** `ActionCheckTest.allowsOnlyBlockDataOfLandClaimsInBuiltInAction`.
