# A model's exception with no message raised no alarm

**How it showed.** After a `step` had thrown an exception with an empty message, the run stood still, and its status said `running`.
Found by the review of b246a04.

**The cause.** A worker takes an empty alarm for none.

**The fix.** Every call of a model goes through one function, which gives such an exception a message that names the model's function. It does the same for
anything thrown that is not a `std::exception`, which used to end the process.

**The test.** `tests/unit/grid/model_errors_test.cpp`.

**The cost.** None.
