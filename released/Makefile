# Each target installs the Debian 12 packages that it needs and lacks. CONTRIBUTING.md describes them all.

# They bundle the map page. Debian's npm would displace a Node.js from elsewhere.
NODE_PACKAGES := $(if $(shell command -v npm),,nodejs npm)
BUILD_PACKAGES := g++ cmake ninja-build ccache etcd-server libprotozero-dev libutfcpp-dev \
  libboost1.81-dev libboost-json1.81-dev \
  libboost-url1.81-dev libcli11-dev libfmt-dev libmsgpuck-dev libssl-dev libtomlplusplus-dev libxxhash-dev \
  libhowardhinnant-date-dev libdeflate-dev libipsec-mb-dev liblz4-dev libstb-dev python3-gdal tzdata curl $(NODE_PACKAGES)
TEST_PACKAGES := libgmock-dev libgtest-dev librapidcheck-dev python3-numpy python3-pytest python3-pytest-xdist \
  python3-pytest-instafail python3-pytest-timeout golly spin iproute2 openssl nftables prometheus strace systemd chromium python3-jsonschema python3-pil gdal-bin python3-xarray \
  python3-matplotlib
FORMAT_PACKAGES := git clang-format-16 black
LINT_PACKAGES := git clang-tidy-16 python3-pyflakes mypy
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
# Those of the fault tests spend most of their time waiting.
FAULT_CLUSTERS ?= $(shell echo $$(( $(CLUSTERS) * 3 / 2 )))
# A prefix for the tests that only compute. With it, .ci/run gives them only the processor time that others leave.
WHEN_IDLE ?=
# Only a hang should run into a timeout, however long such a test has had to wait.
IDLE_TIMEOUT = $(if $(WHEN_IDLE),--timeout 3000)
# Those of tests/faults/README.md that `make test` leaves out.
OTHER_FAULT_CONFIGURATIONS := defaults replicas indirect
# All their trials take 35 minutes of 32 cores, so `test-faults-others` runs these. `test-faults-NAME` runs every one.
OTHER_FAULT_TRIALS := (in_defaults and not fault_replicas) or mixture or stays_cut or fault_bad_memory \
  or fault_cut_paths or deaf_or_mute or a_worker_is_struck or killed_again_and_again
# `loadgroup` deals the tests out one by one. With batches, the run ends by waiting for whoever drew the long ones.
FAULT_TESTS = tools/pytest-in-memory $(FAULT_CLUSTERS) $(PYTHON) -m pytest tests/faults --dist loadgroup

sources = $(wildcard $(shell git ls-files --cached --others --exclude-standard $(1)))
CXX_SOURCES = $(call sources,'*.cpp' '*.hpp')
PYTHON_SOURCES = $(call sources,'*.py')

.PHONY: build package demo check test test-build test-unit test-spec test-cluster test-faults-others test-known-issues \
  test-planted test-slurm asan asan-build tsan tsan-build fuzz fuzz-build format format-check lint lint-quick \
  lint-clang lint-odr ci-packages bench-packages clean
.NOTPARALLEL:

build:
	@tools/install $(BUILD_PACKAGES)
	@cmake --preset release -DTICKGRID_TESTS=OFF --log-level=WARNING >/dev/null
	ninja -C build -j$(JOBS) tickgrid

package: build
	cpack --config build/CPackConfig.cmake

demo: build
	@tools/demo

check: lint-quick test-unit

test: test-unit test-spec test-faults-restless test-cluster

test-build:
	@tools/install $(BUILD_PACKAGES) $(TEST_PACKAGES)
	@cmake --preset release --log-level=WARNING >/dev/null
	ninja -C build -j$(JOBS)

test-unit: release-ctest-real-time release-ctest-computing
release-ctest-real-time release-ctest-computing: test-build

%-ctest-real-time:
	ctest --preset $* -j$(CLUSTERS) --label-regex real_time

%-ctest-computing:
	$(WHEN_IDLE) ctest --preset $* -j$(JOBS) --label-exclude real_time $(IDLE_TIMEOUT)

test-spec:
	@tools/install gcc $(TEST_PACKAGES)
	$(WHEN_IDLE) $(PYTHON) -m pytest tests/spec -n $(CLUSTERS) $(IDLE_TIMEOUT)

test-planted:
	@tools/install $(BUILD_PACKAGES) $(TEST_PACKAGES) git
	tests/simulation/planted/run.py --jobs $(JOBS)

test-slurm: test-build
	@tools/install $(SLURM_PACKAGES)
	$(PYTHON) -m pytest tests/cluster/test_slurm.py

test-cluster: test-build
	$(PYTHON) -m pytest tests --ignore tests/spec --ignore tests/faults --ignore tests/known_issues -n $(CLUSTERS)

# Each of these shows a bug that is still open, and is expected to fail.
test-known-issues: test-build
	$(PYTHON) -m pytest tests/known_issues -n $(CLUSTERS)

# The fault tests in one configuration.
test-faults-%: test-build
	TICKGRID_FAULT_CONFIGURATION=$* $(FAULT_TESTS)

test-faults-others: test-build
	TICKGRID_FAULT_CONFIGURATION="$(OTHER_FAULT_CONFIGURATIONS)" $(FAULT_TESTS) -k "$(OTHER_FAULT_TRIALS)"

asan-build tsan-build fuzz-build: %-build:
	@tools/install $(BUILD_PACKAGES) $(TEST_PACKAGES) $(SANITIZER_PACKAGES)
	@cmake --preset $* --log-level=WARNING >/dev/null
	ninja -C build-$* -j$(JOBS) $(if $(filter fuzz,$*),fuzzers)

asan: asan-ctest-real-time asan-cluster asan-ctest-computing
asan-ctest-real-time asan-cluster asan-ctest-computing: asan-build

tsan: tsan-ctest-real-time tsan-cluster tsan-ctest-computing
tsan-ctest-real-time tsan-cluster tsan-ctest-computing: tsan-build
tsan-%: export TSAN_OPTIONS := halt_on_error=1 suppressions=$(CURDIR)/tests/tsan.supp

asan-cluster tsan-cluster: %-cluster:
	TICKGRID=$(CURDIR)/build-$*/bin/tickgrid TICKGRID_SLOTS_PER_TEST=2 \
	  $(PYTHON) -m pytest tests/cluster -m sanitized -n $(CLUSTERS)

# A fuzzer runs for a fixed time, so it must not wait for a processor.
fuzz: fuzz-build
	ctest --preset fuzz -j$(CLUSTERS)

format:
	@tools/install $(FORMAT_PACKAGES)
	@clang-format-16 -i $(CXX_SOURCES)
	@$(PYTHON) -m black --quiet $(PYTHON_SOURCES)

format-check:
	@tools/install $(FORMAT_PACKAGES)
	@clang-format-16 --dry-run -Werror $(CXX_SOURCES)
	@$(PYTHON) -m black --quiet --check --diff $(PYTHON_SOURCES)

lint: lint-quick lint-clang lint-odr

ESLINT := tools/eslint/node_modules/.bin/eslint
$(ESLINT): tools/eslint/package-lock.json
	@tools/install $(NODE_PACKAGES)
	cd tools/eslint && npm ci --ignore-scripts --prefer-offline --no-audit --no-fund --no-update-notifier --loglevel=error
	@touch $@

lint-quick: format-check $(ESLINT)
	@tools/install $(BUILD_PACKAGES) $(LINT_PACKAGES)
	$(PYTHON) tools/check_layers.py
	@$(PYTHON) -m pyflakes $(PYTHON_SOURCES)
	$(PYTHON) -m mypy
	$(ESLINT) --config tools/eslint/eslint.config.js .

lint-clang:
	@tools/install $(BUILD_PACKAGES) $(LINT_PACKAGES) $(SANITIZER_PACKAGES)
	@cmake --preset lint --log-level=WARNING >/dev/null
	ninja -C build-lint -j$(JOBS) all_verify_interface_header_sets
	run-clang-tidy-16 -quiet -j$(JOBS) -p build-lint '$(CURDIR)/(src|models)/'

lint-odr:
	@tools/install $(BUILD_PACKAGES)
	@cmake --preset odr --log-level=WARNING >/dev/null
	ninja -C build-odr -j$(JOBS) tickgrid

ci-packages:
	@tools/install gcc $(sort $(BUILD_PACKAGES) $(TEST_PACKAGES) $(FORMAT_PACKAGES) $(LINT_PACKAGES) $(SANITIZER_PACKAGES))

bench-packages:
	@tools/install $(BENCH_PACKAGES)

clean:
	rm -rf build build-asan build-tsan build-fuzz build-lint build-odr build-ci tools/eslint/node_modules
