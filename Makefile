# Every target creates .venv first. PYTHON is version 3.11 or newer.
PYTHON ?= python3
# The tests and the documented figures use this release. An installed CPU build of it is kept.
TORCH ?= torch==2.13.0
BIN := .venv/bin
PYTHON_CHECK := -c "import sys; sys.exit(sys.version_info < (3, 11))"
CHROMIUM := $(or $(MTFED_CHROMIUM),$(shell command -v chromium))
FIREFOX := $(or $(MTFED_FIREFOX),$(shell command -v firefox))
MARKERS := $(if $(CHROMIUM),$(if $(FIREFOX),,not firefox),not browser)
PYTEST := $(BIN)/pytest --numprocesses=auto --maxprocesses=32 --dist=worksteal
export PATH := $(CURDIR)/$(BIN):$(PATH)

.PHONY: demo test test-fast coverage lint setup

demo: setup
	$(BIN)/mtfed demo $(DEMO_OPTIONS)

test: setup
	$(if $(CHROMIUM),,@echo "No chromium on PATH or at MTFED_CHROMIUM: the dashboard's browser tests do not run.")
	$(if $(FIREFOX),,@echo "No firefox on PATH or at MTFED_FIREFOX: the dashboard's Firefox tests do not run.")
	@$(BIN)/python -m compileall -q -j 0 src  # With PYTHONDONTWRITEBYTECODE, every process would compile it.
	$(PYTEST) -m "$(MARKERS)" $(PYTEST_OPTIONS)

test-fast: setup
	$(PYTEST) -m "not slow and not browser" $(PYTEST_OPTIONS)

coverage: override PYTEST_OPTIONS += --cov --cov-report=term --cov-report=html
coverage: test

lint: .venv/installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# Without etcd the demo runs one replica on SQLite, so a failed installation is not an error here.
setup: .venv/installed
	@scripts/install_etcd $(BIN) || echo "Continuing without etcd."

.venv/installed: pyproject.toml
	@if ! { test -x $(BIN)/pip && $(BIN)/python $(PYTHON_CHECK); }; then \
		PATH="$${PATH#*:}"; \
		$(PYTHON) $(PYTHON_CHECK) || { \
			echo "$(PYTHON) is not Python 3.11 or newer. Name one: make $(MAKECMDGOALS) PYTHON=python3.11"; exit 1; }; \
		$(PYTHON) -m venv --clear .venv; \
	fi
	$(BIN)/pip install --disable-pip-version-check "$(TORCH)" --editable ".[dev]"
	touch $@
