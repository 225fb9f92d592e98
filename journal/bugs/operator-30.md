# operator-30: `cluster status` fails in a host's directory

**Found by** an independent, model-run tester, `hosts`.

**Symptom.** On a healthy cluster, the command printed only that `keys/admin-0.pem` cannot be read.

**Cause.** It asked the workers for their plug-ins without checking that the directory has the administrator's credential.

**Fix.** It omits the plug-ins there. It takes the partition map from the stores, so it also judges partitions.

**Test.** `SeveralHostsIT.reportsStatusWithoutAdministratorsCredential`.
