# A starting branch served an empty input log

**Found by** a model that checked clients' records.

**How it showed.** `GET /v1/inputs` gave 200 and nothing while the snapshot was copied.

**Cause.** The gateway did not know that the founding was still to come.

**Fix.** The leader's status says so, and the gateway answers 503.

**Test.** `GatewayQueries.TheInputsOfABranchAreUnavailableUntilItIsFounded`.
