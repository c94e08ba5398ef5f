# No store kept the imported landscape

**Found by** a model that read the code of the stores' folders.

**How it showed.** With the manual's `--no-store 'head[1-3]'`, no store's folder had the imported pages, so `snapshot --stores` needed `--scenario`.

**Cause.** Stores 0, 1 and 2 kept them, and a store has its machine's number. Those machines need have no store, and need not be lasting.

**Fix.** The first three lasting stores of the cluster file keep them. Without a cluster file, the numbers still decide.

**Test.** `ClusterFile.TheFirstThreeLastingStoresKeepImportedPages`.
