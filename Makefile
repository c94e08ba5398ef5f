# Each target installs the Debian 12 packages that it needs and lacks. CONTRIBUTING.md describes them all.

# They bundle the map page. Debian's npm would displace a Node.js from elsewhere.
NODE_PACKAGES := $(if $(shell command -v npm),,nodejs npm)
BUILD_PACKAGES := g++ lld cmake ninja-build ccache etcd-server libprotozero-dev libutfcpp-dev \
  libboost1.81-dev libboost-json1.81-dev \
  libboost-url1.81-dev libcli11-dev libfmt-dev libmsgpuck-dev libssl-dev libtomlplusplus-dev libxxhash-dev \
  libhowardhinnant-date-dev libdeflate-dev libipsec-mb-dev liblz4-dev libstb-dev python3-gdal tzdata curl $(NODE_PACKAGES)
TEST_PACKAGES := libgmock-dev libgtest-dev librapidcheck-dev python3-numpy python3-pytest python3-pytest-xdist \
  python3-pytest-instafail python3-pytest-timeout golly spin iproute2 openssl nftables prometheus strace systemd chromium python3-jsonschema python3-pil gdal-bin python3-xarray \
  python3-matplotlib tini nginx haproxy python3-rasterio python3-netcdf4 python3-distributed python3-yaml
FORMAT_PACKAGES := git clang-format-16 black
LINT_PACKAGES := git clang-tidy-16 clang-tools-16 python3-pyflakes mypy
SANITIZER_PACKAGES := clang-16 libclang-rt-16-dev llvm-16
SLURM_PACKAGES := slurm-wlm
BENCH_PACKAGES := python3 python3-matplotlib iproute2

# Debian's own, which sees Debian's packages whatever is first on the PATH.
PYTHON := /usr/bin/python3
CORES := $(shell nproc)
# A compiler may need 1.5 GiB.
JOBS ?= $(shell awk '/^MemAvailable/ { n = int($$2 / 1572864); print (n < 1 ? 1 : n < $(CORES) ? n : $(CORES)) }' /proc/meminfo)
# Those of tools/checks/suites.py that `make test` runs, after `spec` and `api`.
SUITES := unit cluster etcd-3.5 faults-restless
RUN_TESTS = tools/run_tests.py --jobs $(JOBS)

sources = $(wildcard $(shell git ls-files --cached --others --exclude-standard $(1)))
CXX_SOURCES = $(call sources,'*.cpp' '*.hpp')
PYTHON_SOURCES = $(call sources,'*.py')

.PHONY: build package demo check test test-build test-unit test-spec test-api test-cluster test-known-issues \
  test-etcd-3.5 test-planted test-slurm asan asan-build tsan tsan-build fuzz fuzz-build format format-check lint lint-quick \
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

test: test-build test-spec test-api
	$(RUN_TESTS) $(SUITES)

test-build:
	@tools/install $(BUILD_PACKAGES) $(TEST_PACKAGES)
	@tools/unpack_etcd $(HOME)/.cache/tickgrid-etcd-3.5
	@cmake --preset release --log-level=WARNING >/dev/null
	ninja -C build -j$(JOBS)

test-unit test-cluster test-etcd-3.5 test-known-issues: test-%: test-build
	$(RUN_TESTS) $*

# The fault tests in one configuration, or with `others`, a sample in all but `restless`.
test-faults-%: test-build
	$(RUN_TESTS) faults-$*

# These run compilers, so they are kept apart from the tests that keep real time.
test-spec test-api: test-%:
	@tools/install gcc g++ $(TEST_PACKAGES)
	$(RUN_TESTS) $*

test-planted:
	@tools/install $(BUILD_PACKAGES) $(TEST_PACKAGES) git
	tests/simulation/planted/run.py --jobs $(JOBS)

test-slurm: test-build
	@tools/install $(SLURM_PACKAGES)
	$(PYTHON) -m pytest tests/cluster/test_slurm.py tests/cluster/test_slurm_members.py

asan-build tsan-build fuzz-build: %-build:
	@tools/install $(BUILD_PACKAGES) $(TEST_PACKAGES) $(SANITIZER_PACKAGES)
	@cmake --preset $* --log-level=WARNING >/dev/null
	ninja -C build-$* -j$(JOBS) $(if $(filter fuzz,$*),fuzzers)

asan tsan: %: %-build
	$(RUN_TESTS) $*-unit $*-cluster

fuzz: fuzz-build
	$(RUN_TESTS) fuzz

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
	tools/run_clang_tidy.py --jobs $(JOBS)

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
