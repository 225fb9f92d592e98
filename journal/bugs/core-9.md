# core-9: an edited `world` section was accepted without `world-identity`

**Found by** an independent, model-run tester, `known`.

**Symptom.** With the file deleted, workers and gateways served with another seed or size, and saved an edit outside the stores' world.

**Cause.** `WorldSection.readSettings` compared the section only if the file existed.

**Fix.** A cluster file that has an `instance_id` requires the file. Both releases wrote it in `cluster init` and `cluster export`.

**Test.** `ClusterDirectoryTest.refusesWorldSectionWithoutIdentityFile`.
