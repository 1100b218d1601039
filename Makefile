# Every target installs what it needs on a Debian machine that has Rust.

BUILD_PACKAGES := brotli build-essential pkg-config libvpx-dev libx264-dev libopus-dev libsrt-gnutls-dev \
	libavcodec-dev libavfilter-dev libavformat-dev libavutil-dev libclang-dev clang llvm
RUN_PACKAGES := fonts-dejavu-core
TEST_PACKAGES := chromium curl ffmpeg firefox-esr iproute2 jq nftables nginx openssl procps python3-venv shellcheck strace

VENV := .venv/installed
PROMTOOL := .venv/bin/promtool
NEXTEST := $(if $(shell command -v cargo-nextest),,.venv/bin/cargo-nextest)
TEST_FLAGS := --locked --workspace --all-features
NODE_MODULES := node_modules/.package-lock.json
BENCH := benches/p2p-media-loader
BENCH_MODULES := $(BENCH)/node_modules/.package-lock.json
export PATH := $(CURDIR)/.venv/bin:$(CURDIR)/node_modules/.bin:$(PATH)

.PHONY: build demo test lint lint-rust lint-scripts test-rust test-real-time test-web deb side-by-side
.PHONY: browser-peer install-build-packages install-test-packages
# The real-time tests need the machine to themselves. Only `lint` runs its parts in parallel.
ifeq ($(filter lint-scripts,$(MAKECMDGOALS)),)
.NOTPARALLEL:
endif

build: browser-peer
	cargo build --release --locked
	scripts/package-player

# The program embeds this module, so it is built first.
browser-peer: install-build-packages
	scripts/build-browser-peer

demo: build
	target/release/tollbridge demo $(DEMO_FLAGS)

deb: build
	packaging/build-deb

side-by-side: build $(BENCH_MODULES)
	$(BENCH)/compare

# Incremental compilation only adds time and gigabytes to a build from scratch.
test: export CARGO_INCREMENTAL := 0
# The module's link takes one core for a minute, so it runs beside the linters.
test: BESIDE_LINT := browser-peer
test: lint test-rust test-real-time test-web

lint: install-test-packages
	$(MAKE) --jobs 3 --output-sync lint-rust lint-scripts $(BESIDE_LINT)

lint-rust: install-build-packages
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets --all-features -- -D warnings
	RUSTDOCFLAGS='-D warnings' cargo doc --locked --workspace --no-deps --all-features
	scripts/check-viewer-build

lint-scripts: $(VENV) $(NODE_MODULES) $(BENCH_MODULES)
	ruff format --check
	ruff check
	mypy
	eslint --max-warnings 0
	prettier --check '**/*.js'
	tsc
	scripts/check-shell-scripts

# .config/nextest.toml divides the tests between the two profiles, and gives each test its cores.
test-rust: browser-peer $(VENV) $(NEXTEST)
	cargo nextest run $(TEST_FLAGS) --profile virtual-time
	cargo test $(TEST_FLAGS) --doc

test-real-time: browser-peer $(VENV) $(PROMTOOL) $(NEXTEST)
	cargo nextest run $(TEST_FLAGS) --profile real-time

test-web: $(NODE_MODULES)
	npm test

install-build-packages:
	scripts/install-packages $(BUILD_PACKAGES) $(RUN_PACKAGES)

# Other builds of Node.js include npm, and conflict with Debian's package of it.
install-test-packages: install-build-packages
	scripts/install-packages $(TEST_PACKAGES) $(if $(shell command -v npm),,npm)

$(VENV): requirements-dev.txt | install-test-packages
	python3 -m venv .venv
	.venv/bin/pip install --quiet --disable-pip-version-check --requirement $<
	touch $@

$(PROMTOOL): | $(VENV)
	scripts/extract-promtool $@

.venv/bin/cargo-nextest: | $(VENV)
	cargo install --locked --root .venv cargo-nextest@0.9.143

$(NODE_MODULES): package-lock.json | install-test-packages
	npm ci --no-audit --no-fund

# The install scripts would download WebRTC for Node.js, which the tracker's server does not use.
$(BENCH_MODULES): $(BENCH)/package-lock.json | install-test-packages
	npm ci --no-audit --no-fund --ignore-scripts --prefix $(BENCH)
