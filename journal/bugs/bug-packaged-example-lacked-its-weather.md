# The package's example lacked its weather

**Found by** a model that tested the operator's tools. `doc/tickgrid/examples/wildfire.toml` was refused for want of its weather file.

**Cause.** The package has whatever the manual links to, and that file is named only by the scenario.

**Fix.** A scenario that is installed with the manual brings the files that it names. It costs nothing.

**Test.** `test_the_examples_that_the_packages_manual_links_to_have_their_files`.
