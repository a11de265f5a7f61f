#!/usr/bin/env bash
# Runs `simulate` on the engine of the release whose streams are recorded, with the workloads of this checkout.
set -euo pipefail
cd "$(dirname "$0")/../../.."
RELEASE=2b732361
# The release has no player of workloads, and today's may not compile with it. This commit has one that does.
PLAYER=dc41260b

simulation=tools/testing/simulation
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
source=$target/released-$RELEASE-$PLAYER
if [ ! -e "$source/ready" ]; then
    mkdir -p "$source"
    git archive $RELEASE | tar --touch -xf - -C "$source"
    git archive $PLAYER $simulation | tar --touch -xf - -C "$source" --exclude=node.rs
    sed -i /row_security/d "$source/$simulation/src/database.rs"
    sed -i "1i #![allow(unused)]" "$source/$simulation/src/lib.rs"
    touch "$source/ready"
fi
cp -rp $simulation/src/streams/workload "$source/$simulation/src/streams"
cp -p $simulation/streams.txt "$source/$simulation"
cd "$source"
# It shares the libraries in the target folder. The first two settings keep its own crates apart from today's, and
# the third leaves out the planted bugs, which the release lacks.
cargo build --quiet --locked --workspace --bin simulate --target-dir "$target" --config profile.dev.debug=false \
    --config profile.dev.incremental=false --config profile.dev.package.sv-simulation.debug-assertions=false
mv "$target/debug/simulate" simulate
exec ./simulate "$@"
