#!/usr/bin/env bash
# Runs `simulate` on the engine of the release whose streams are recorded, with the workloads of this checkout.
set -euo pipefail
cd "$(dirname "$0")/../../.."
RELEASE=4bf6f264
# The release has no player of screens, and today's may not compile with it. This commit has one that does.
PLAYER=def55bf0

simulation=tools/testing/simulation
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
source=$target/released-$RELEASE-$PLAYER
if [ ! -e "$source/ready" ]; then
    mkdir -p "$source"
    git archive $RELEASE | tar --touch -xf - -C "$source"
    # The player reaches a node's HTTP layer through that one file, which only routes requests.
    git archive $PLAYER $simulation crates/http/src/server/local.rs | tar --touch -xf - -C "$source" --exclude=transcripts.rs
    sed -i '/allow_delete/a electric_subsets: false, subset_rewind: Duration::ZERO,' "$source/$simulation/src/session.rs"
    echo "pub mod local;" >> "$source/crates/http/src/server/mod.rs"
    echo "pub use server::local::LocalServer;" >> "$source/crates/http/src/lib.rs"
    touch "$source/ready"
fi
cp -rp $simulation/src/streams/workload "$source/$simulation/src/streams"
cp -p $simulation/{streams,screens}.txt "$source/$simulation"
cd "$source"
# It shares the libraries in the target folder. The settings keep its own crates apart from today's.
cargo build --quiet --offline --package sv-simulation --target-dir "$target" --config profile.dev.debug=false \
    --config profile.dev.incremental=false
mv "$target/debug/simulate" simulate
exec ./simulate "$@"
