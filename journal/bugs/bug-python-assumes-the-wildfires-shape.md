# The Python client failed on some users' models

**Found by** a model that tested the clients and users' own models.

**How it showed.** `window()` failed on a field whose name is not ASCII, and `place()` on a model without `tick_s`.

**Cause.** The gateway put UTF-8 into an `.npy` header, which NumPy reads as Python in Latin-1. A history always had a
coordinate of time.

**Fix.** The header escapes such letters, and quotes and backslashes too, so `np.load` is right as well. A history has
times only if the model has.

**Test.** `test_a_window_has_a_field_by_its_own_name` and `test_a_place_has_a_history_in_a_model_without_time`.
