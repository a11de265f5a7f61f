#!/usr/bin/env bash
# Plants each bug (or those named) in a copy of the source, and fails unless the simulation catches it.
# With END_TO_END=1 it also says whether the history checker does, on real servers.
set -euo pipefail
cd "$(dirname "$0")/../../../.."
patches=$PWD/tools/testing/simulation/planted
export CARGO_TARGET_DIR=$(realpath -m "${CARGO_TARGET_DIR:-target}")/planted
copy=$CARGO_TARGET_DIR/source
rm -rf "$copy" && mkdir -p "$copy"
git ls-files --cached --others --exclude-standard | tar -cf - -T - | tar -xmf - -C "$copy"
cd "$copy"

# Prints how a check's output first names a violation.
verdict() { grep -m1 -oE "$1" "$2" | head -1 || true; }

check() {
    local log=$CARGO_TARGET_DIR/$1.log
    cargo build --quiet --locked -p sv-simulation 2>"$log" || { cat "$log" >&2; exit 1; }
    "$CARGO_TARGET_DIR/debug/simulate" --seeds "$2" --failures 1 ${THREADS:+--threads $THREADS} >"$log" 2>&1 || true
    caught=$(verdict '^seed [0-9]+: [A-Za-z]+' "$log")
    printf '%-32s simulation: %-28s' "$1" "${caught:-nothing}"
    if [ -n "${END_TO_END:-}" ]; then
        cargo test --quiet --locked -p sharedview --test end_to_end -- random:: >"$log" 2>&1 && found=nothing ||
            found=$(verdict 'Wrong[A-Z][A-Za-z]+|Gap|OutOfOrder|Invented|InsertOfHeldKey|ChangeOfAbsentKey|NeedlessRefetch|NoRecovery' "$log")
        printf ' history checker: %s' "${found:-failed, see $log}"
    fi
    echo
}

check "(no bug)" 100
[ -z "$caught" ] || exit 1
cp "$CARGO_TARGET_DIR/debug/simulate" "$CARGO_TARGET_DIR/sound"
survivors=0
for bug in ${@:-$(basename -s .patch "$patches"/*.patch)}; do
    patch --quiet --fuzz=0 -p1 <"$patches/$bug.patch"
    check "$bug" "${SEEDS:-3000}"
    patch --quiet -p1 --reverse <"$patches/$bug.patch"
    # It counts only if that seed passes without the bug.
    [ -n "$caught" ] && "$CARGO_TARGET_DIR/sound" --seed "${caught//[^0-9]/}" >/dev/null || survivors=$((survivors + 1))
done
exit $((survivors > 0))
