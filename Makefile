.PHONY: test
test:
	cargo test --workspace --locked

# Postgres, NATS and the nodes behind HAProxy, until Ctrl-C: make cluster SERVE=10 PORT=8080
.PHONY: cluster
cluster:
	cargo build --release --locked -p sharedview -p sv-testbed --bin sharedview --bin cluster
	@exec $(or $(CARGO_TARGET_DIR),target)/release/cluster --nats $(or $(NATS),3) --ingest $(or $(INGEST),2) \
		--store $(or $(STORE),3) --serve $(or $(SERVE),3) $(if $(PORT),--port $(PORT))

# Kestrel (docs/kestrel.md): make bench PROFILE=machine JSON=run.json ARGS='--seed 7'
# `smoke` would fit in one process, but the failover gate needs two.
PROFILE ?= smoke
RELEASE = $(or $(CARGO_TARGET_DIR),target)/release
.PHONY: bench
bench:
	cargo build --release --locked -p sharedview -p kestrel
	-cargo bench --locked -q -p sv-serve > $(RELEASE)/inside.json
	$(RELEASE)/kestrel run --profile $(PROFILE) --inside $(RELEASE)/inside.json $(if $(JSON),--json $(JSON)) \
		$(if $(filter smoke,$(PROFILE)),--serve-nodes 2) $(ARGS)
