# Each target installs the Debian 12 packages that it needs and lacks. CONTRIBUTING.md describes them all.

# They bundle the map page. Debian's npm would displace a Node.js from elsewhere.
NODE_PACKAGES := $(if $(shell command -v npm),,nodejs npm)
BUILD_PACKAGES := g++ cmake ninja-build ccache etcd-server libboost1.81-dev libboost-json1.81-dev \
  libboost-url1.81-dev libcli11-dev libfmt-dev libmsgpuck-dev libssl-dev libtomlplusplus-dev libxxhash-dev \
  libhowardhinnant-date-dev liblz4-dev libstb-dev python3-gdal curl $(NODE_PACKAGES)
TEST_PACKAGES := libgmock-dev libgtest-dev librapidcheck-dev python3-numpy python3-pytest python3-pytest-xdist \
  python3-pytest-timeout golly spin iproute2 openssl nftables prometheus strace systemd chromium python3-jsonschema python3-pil gdal-bin python3-xarray
FORMAT_PACKAGES := git clang-format-16 black
LINT_PACKAGES := git clang-tidy-16 python3-pyflakes
SANITIZER_PACKAGES := clang-16 libclang-rt-16-dev llvm-16
SLURM_PACKAGES := slurm-wlm
BENCH_PACKAGES := python3 python3-matplotlib iproute2

# Debian's own, which sees Debian's packages whatever is first on the PATH.
PYTHON := /usr/bin/python3
CORES := $(shell nproc)
# A compiler may need 1.5 GiB.
JOBS ?= $(shell awk '/^MemAvailable/ { n = int($$2 / 1572864); print (n < 1 ? 1 : n < $(CORES) ? n : $(CORES)) }' /proc/meminfo)
# A local cluster is a dozen processes or more.
CLUSTERS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))
# Those that force no moves spend most of their time waiting.
IDLE_CLUSTERS ?= $(shell echo $$(( $(CLUSTERS) * 3 / 2 )))

sources = $(wildcard $(shell git ls-files --cached --others --exclude-standard $(1)))
CXX_SOURCES = $(call sources,'*.cpp' '*.hpp')
PYTHON_SOURCES = $(call sources,'*.py')

.PHONY: build package demo test test-build test-unit test-spec test-cluster test-known-issues test-planted test-slurm asan tsan fuzz format format-check lint bench-packages clean
.NOTPARALLEL:

build:
	@tools/install $(BUILD_PACKAGES)
	@cmake --preset release -DTICKGRID_TESTS=OFF --log-level=WARNING >/dev/null
	ninja -C build -j$(JOBS) tickgrid

package: build
	cpack --config build/CPackConfig.cmake

demo: build
	@tools/demo

test: test-unit test-spec test-cluster

test-build:
	@tools/install $(BUILD_PACKAGES) $(TEST_PACKAGES)
	@cmake --preset release --log-level=WARNING >/dev/null
	ninja -C build -j$(JOBS)

test-unit: test-build
	ctest --preset release -j$(JOBS)

test-spec:
	@tools/install gcc $(TEST_PACKAGES)
	$(PYTHON) -m pytest tests/spec -n $(CLUSTERS)

test-planted:
	@tools/install $(BUILD_PACKAGES) $(TEST_PACKAGES) git
	tests/simulation/planted/run.py --jobs $(JOBS)

test-slurm: test-build
	@tools/install $(SLURM_PACKAGES)
	$(PYTHON) -m pytest tests/cluster/test_slurm.py

test-cluster: test-build
	TICKGRID_FAULT_CONFIGURATION=restless $(PYTHON) -m pytest tests --ignore tests/spec --ignore tests/known_issues -n $(CLUSTERS)

# Each of these shows a bug that is still open, and is expected to fail.
test-known-issues: test-build
	$(PYTHON) -m pytest tests/known_issues -n $(IDLE_CLUSTERS)

# The fault tests in one of the configurations of tests/faults/README.md. `make test` runs only `restless`.
test-faults-defaults: CLUSTERS = $(IDLE_CLUSTERS)
test-faults-%: test-build
	TICKGRID_FAULT_CONFIGURATION=$* $(PYTHON) -m pytest tests/faults -n $(CLUSTERS)

tsan: export TSAN_OPTIONS := halt_on_error=1 suppressions=$(CURDIR)/tests/tsan.supp
asan tsan:
	@tools/install $(BUILD_PACKAGES) $(TEST_PACKAGES) $(SANITIZER_PACKAGES)
	@cmake --preset $@ --log-level=WARNING >/dev/null
	ninja -C build-$@ -j$(JOBS)
	ctest --preset $@ -j$(JOBS)
	TICKGRID=$(CURDIR)/build-$@/bin/tickgrid $(PYTHON) -m pytest tests/cluster -m sanitized -n $(CLUSTERS)

fuzz:
	@tools/install $(BUILD_PACKAGES) $(TEST_PACKAGES) $(SANITIZER_PACKAGES)
	@cmake --preset fuzz --log-level=WARNING >/dev/null
	ninja -C build-fuzz -j$(JOBS) fuzzers
	ctest --preset fuzz -j$(JOBS)

format:
	@tools/install $(FORMAT_PACKAGES)
	@clang-format-16 -i $(CXX_SOURCES)
	@$(PYTHON) -m black --quiet $(PYTHON_SOURCES)

format-check:
	@tools/install $(FORMAT_PACKAGES)
	@clang-format-16 --dry-run -Werror $(CXX_SOURCES)
	@$(PYTHON) -m black --quiet --check --diff $(PYTHON_SOURCES)

lint: format-check
	@tools/install $(BUILD_PACKAGES) $(LINT_PACKAGES) $(SANITIZER_PACKAGES)
	$(PYTHON) tools/check_layers.py
	@$(PYTHON) -m pyflakes $(PYTHON_SOURCES)
	@cmake --preset lint --log-level=WARNING >/dev/null
	ninja -C build-lint -j$(JOBS) all_verify_interface_header_sets
	run-clang-tidy-16 -quiet -j$(JOBS) -p build-lint '$(CURDIR)/(src|models)/'
	@cmake --preset odr --log-level=WARNING >/dev/null
	ninja -C build-odr -j$(JOBS) tickgrid

bench-packages:
	@tools/install $(BENCH_PACKAGES)

clean:
	rm -rf build build-asan build-tsan build-fuzz build-lint build-odr
