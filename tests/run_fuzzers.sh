#!/usr/bin/env bash
# Runs each fuzzer of build/fuzz for $1 seconds, starting from the examples in the manual.
set -euo pipefail
seed_directory=build/fuzz/seeds
mkdir -p "$seed_directory"
{
  grep -ohP '\{"name": .*\}|"keep": "\K[^"]*|"box": \K\{[^}]*\}' docs/*.md
  tr -d '\n' <examples/main_job.json
  echo
  echo '{"version": 1, "computation_id": "computation", "pinned_versions": {"dataset/sst": 3},' \
    '"complete_segments": [[0, 1]], "partial_segments": [[2, 1, 7]], "result_bytes": 9}'
} | split --lines 1 --suffix-length 3 - "$seed_directory/"
grep -rohP '"[a-z0-9_<>=!&|^*/%~]{1,24}"' src/filters src/plan | sort -u >build/fuzz/dictionary

find build/fuzz/bin -name '*_fuzzer' -printf '%f\n' | xargs --max-procs 0 -I '{}' sh -c "
  mkdir -p build/fuzz/corpus/{} &&
    build/fuzz/bin/{} -seed=1 -max_total_time=$1 -max_len=1024 -timeout=60 -print_final_stats=1 \
      -verbosity=0 -print_funcs=0 -dict=build/fuzz/dictionary -artifact_prefix=build/fuzz/{}- \
      build/fuzz/corpus/{} $seed_directory"
