# Entry points. Every target installs the dependencies of environment.yml under .env/ on first use.
ENV_DIRECTORY ?= $(CURDIR)/.env
BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?=
FAILPOINTS := OFF
# Only test builds have failpoints. They get their own directory, and ccache shares the unaffected objects.
TEST_BUILD := --no-print-directory FAILPOINTS=ON BUILD_DIRECTORY=$(BUILD_DIRECTORY)-test
TESTS ?= tests
JOBS ?= $(shell nproc)
# A cluster test waits for most of its time, and uses about half a core.
TEST_PROCESSES ?= $(shell echo $$(((3 * $(JOBS) + 1) / 4)))
# Compilers and linters yield to the tests of a target that runs beside them.
LOW_PRIORITY := nice -n 19
CONDA ?= $(firstword $(foreach name,micromamba mamba conda,$(shell command -v $(name))))
ENV_STAMP := $(ENV_DIRECTORY)/.installed-$(firstword $(shell cksum environment.yml))
export PATH := $(ENV_DIRECTORY)/bin:$(PATH)

.PHONY: build environment configure test build-tests build-all run-tests soak demo package lint lint-layers lint-quick \
  run-unit-tests run-cluster-tests run-clang-tidy build-sanitized sanitize format clean

build: configure
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS) --target programs

environment: $(ENV_STAMP)

$(ENV_STAMP):
	@test -n "$(CONDA)" || { echo "Install micromamba, mamba or conda, then run make again." >&2; exit 1; }
	rm -rf $(ENV_DIRECTORY)
	$(CONDA) env create --yes --quiet --prefix $(ENV_DIRECTORY) --file environment.yml
	touch $@

configure: environment
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING -DCMAKE_PREFIX_PATH=$(ENV_DIRECTORY) \
	  -DCMAKE_CXX_COMPILER=$(ENV_DIRECTORY)/bin/x86_64-conda-linux-gnu-g++ -DTERCET_FAILPOINTS=$(FAILPOINTS) \
	  $(CMAKE_OPTIONS)

test: build
	TERCET_PRODUCT_BUILD_DIRECTORY=$(BUILD_DIRECTORY) $(MAKE) run-tests $(TEST_BUILD)

build-tests: environment
	$(MAKE) build-all $(TEST_BUILD)

build-all: configure
	$(LOW_PRIORITY) cmake --build $(BUILD_DIRECTORY) -j $(JOBS)

run-tests: build-all
	$(MAKE) --no-print-directory -j $(TEST_PROCESSES) run-unit-tests run-cluster-tests

# The JUnit reports have each test's time.
UNIT_TEST_PROCESSES ?= $(TEST_PROCESSES)
run-unit-tests:
	ctest --test-dir $(BUILD_DIRECTORY) -j $(UNIT_TEST_PROCESSES) --output-on-failure --output-junit unit-tests.xml

# Idle OpenBLAS threads spin.
run-cluster-tests:
	OPENBLAS_NUM_THREADS=1 TERCET_BUILD_DIRECTORY=$(BUILD_DIRECTORY) python -m pytest -n $(TEST_PROCESSES) \
	  --durations 10 --junitxml $(BUILD_DIRECTORY)/cluster-tests.xml $(TESTS)

SOAK_SEEDS ?= 0:200
soak:
	$(MAKE) build $(TEST_BUILD)
	TERCET_BUILD_DIRECTORY=$(BUILD_DIRECTORY)-test TERCET_FAULT_SEEDS=$(SOAK_SEEDS) \
	  python -m pytest -n $$(( ($(JOBS) + 3) / 4 )) tests/test_faults.py

demo: build
	examples/demo.sh $(BUILD_DIRECTORY)/bin/tercet

package: build
	deploy/package.sh $(BUILD_DIRECTORY) $(ENV_DIRECTORY) dist

# The directories of src/, in the order of docs/architecture.md. None includes a header of a later one.
LAYERS := base record sketch sort graph storage pages rpc task protocol exchange planning jobs metadata catalog \
  migrations worker coordinator server simulation formats client deployment cli
lint-layers:
	@for layer in $$(ls src); do \
	  allowed=$$(echo $(LAYERS) | grep -oP ".*\b$$layer\b" | tr ' ' '|'); \
	  grep -rnP "^#include \"(?!($$allowed)/)" src/$$layer; \
	done | sed 's/$$/ breaks the order of LAYERS/' | (! grep .)

lint: lint-quick
	$(MAKE) run-clang-tidy --no-print-directory FAILPOINTS=ON BUILD_DIRECTORY=$(BUILD_DIRECTORY)-lint

run-clang-tidy: configure
	$(LOW_PRIORITY) run-clang-tidy -quiet -p $(BUILD_DIRECTORY) -j $(JOBS) -extra-arg=-Wno-error -hide-progress

lint-quick: environment lint-layers
	git ls-files '*.cpp' '*.h' | xargs clang-format --dry-run --Werror
	@# Two layers that define one type name would link, and break the one-definition rule.
	! grep -rhoP '^(class|struct|enum class) \K\w+(?=( final)? [:{])' src --include='*.h' | sort | uniq -d | grep .
	ruff check .
	ruff format --check .
	mypy

# Every process writes its reports to files, so one from a server fails the target even if the cluster recovers.
SANITIZER ?= address,undefined
HEAVY_SANITIZED_MODULES ?= sort components export_faults catalog_recovery storage_retention incremental_sort rolling_upgrade
SANITIZED_TESTS ?= $(patsubst %,tests/test_%.py,batches task_faults order statistics export storage_ingest storage_replication security \
  http_api shuffle storage_groups grouped_partitions incremental several_disks object_storage roles $(HEAVY_SANITIZED_MODULES))
comma := ,
SANITIZED_DIRECTORY := build-$(subst $(comma),-,$(SANITIZER))
SANITIZED_BUILD := FAILPOINTS=ON BUILD_DIRECTORY=$(SANITIZED_DIRECTORY) CMAKE_OPTIONS=-DTERCET_SANITIZER=$(SANITIZER)
build-sanitized:
	$(MAKE) build-all $(SANITIZED_BUILD)

sanitize: REPORT_DIRECTORY := $(CURDIR)/$(SANITIZED_DIRECTORY)/sanitizer-reports
sanitize: export ASAN_OPTIONS := log_path=$(REPORT_DIRECTORY)/report:log_exe_name=1:handle_abort=1
sanitize: export UBSAN_OPTIONS := $(ASAN_OPTIONS):print_stacktrace=1
sanitize: export TSAN_OPTIONS := $(ASAN_OPTIONS):suppressions=$(CURDIR)/tests/thread-sanitizer-suppressions.txt
# The miss-rate tests repeat one code path; `make test` runs their 1,000 seeds.
sanitize: export TERCET_SEED_COUNT := 100
# Sanitized unit tests compute for minutes, which would starve the first cluster tests.
sanitize: export UNIT_TEST_PROCESSES := $(shell echo $$((($(TEST_PROCESSES) + 1) / 2)))
sanitize:
	rm -rf $(REPORT_DIRECTORY) && mkdir -p $(REPORT_DIRECTORY)
	$(MAKE) run-tests $(SANITIZED_BUILD) TESTS="$(SANITIZED_TESTS)"; \
	  status=$$?; ! grep -r -m 200 '' $(REPORT_DIRECTORY) && exit $$status

format: environment
	git ls-files '*.cpp' '*.h' | xargs clang-format -i
	ruff format .

clean:
	rm -rf $(BUILD_DIRECTORY)
