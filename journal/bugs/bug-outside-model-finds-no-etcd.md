# A model that was built against the tarball found no etcd

**How it showed.** `up` refused to start, unless the machine had an etcd of its own. Found by the review of b246a04.

**Cause.** The program looks beside itself, on the `PATH` and where the Debian package puts it. The test had Debian's on its `PATH`.

**Fix.** `find_package(tickgrid)` puts a link to the package's etcd in the build folder.

**Test.** `test_the_tarball_needs_nothing_installed_and_builds_an_outside_model` now runs the model with an empty `PATH`.

**Cost.** None that was seen.
