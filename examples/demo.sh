#!/usr/bin/env bash
# Runs the main job on synthetic data in a temporary cluster, and writes the results to directory $1.
set -euo pipefail
output_directory="$1"
query_path="$(dirname "$0")/main_job.json"
cluster_directory="$(mktemp -d)"
trap 'nearcut cluster down --dir "$cluster_directory"; rm -rf "$cluster_directory"' EXIT

print_statistic() {
  printf '%-22s %s\n' "$1" \
    "$(grep -oP -m 1 "\"$2\": *\K[0-9]+" "$output_directory/stats.json" | numfmt --to=si --suffix=B)"
}

nearcut cluster up --dir "$cluster_directory" --storage 4 --compute 3
export NEARCUT_CONFIG="$cluster_directory/cluster.json"
nearcut generate sst --days 128 --resolution 0.1 --seed 1
mkdir -p "$output_directory"
nearcut query "$query_path" -o "$output_directory/sst_mean.nc" --stats "$output_directory/stats.json"
nearcut query "$query_path" -o "$output_directory/sst_mean.png"

print_statistic 'Scanned:' selected_bytes
print_statistic 'Moved between nodes:' network_bytes
print_statistic 'Returned:' result_bytes
echo "Wrote $output_directory/sst_mean.nc and $output_directory/sst_mean.png"
