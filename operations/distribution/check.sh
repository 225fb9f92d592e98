#!/usr/bin/env bash
# Builds both archives, and checks them outside the checkout. `./wildhearth test` runs it.
set -euo pipefail
cd "$(dirname "$0")/../.."

readonly MAX_SERVER_ARCHIVE_BYTES=60000000
work_directory=$(mktemp -d)
cluster_directory=$work_directory/cluster

clean_up() {
  if [[ -e $cluster_directory/cluster.yaml ]]; then
    "$server_home/bin/wildhearth" cluster down --force --dir "$cluster_directory"
  fi
  rm -rf "$work_directory"
}
trap clean_up EXIT

report_failure() {
  echo "error: $1" >&2
  exit 1
}

# Usage: check_links ARCHIVE_HOME
check_links() {
  local page target
  while IFS=: read -r page target; do
    [[ -e $(dirname "$page")/${target#](} ]] || report_failure "dead link: page=$page target=${target#](}"
  done < <(grep -rEo --include='*.md' --exclude-dir=javadoc '\]\([^):#]+[)#]' "$1" | sed 's/.$//')
}

{ read -r server_archive && read -r full_archive; } <<<"$(./wildhearth package --output "$work_directory")"
cd "$work_directory"
tar -x -z -f "$full_archive"
tar -x -z -f "$server_archive"
full_home=${full_archive%.tar.gz}
server_home=${server_archive%.tar.gz}

check_links "$full_home"
check_links "$server_home"
for pattern in CHANGELOG.md javadoc/dev/wildhearth/api/GamePlugin.html 'npm/*.tgz' \
  'maven/dev/wildhearth/wildhearth-client/*/*-sources.jar'; do
  compgen -G "$full_home/$pattern" >/dev/null || report_failure "the full archive lacks a file: pattern=$pattern"
done
"$full_home/bin/wildhearth" simulate --seeds 1 | tail -n 1

# The command fails for lack of a cluster, after its JVM has printed the heap size.
bots_output=$(WILDHEARTH_JAVA_OPTIONS=-XX:+PrintCommandLineFlags "$full_home/bin/wildhearth" bots "$OLDPWD/scenarios/smoke.yaml" \
  --shard-index 0 --shard-count 1 --dir missing --output bots 2>&1 || true)
[[ $bots_output =~ MaxHeapSize=([0-9]+) ]] && ((BASH_REMATCH[1] < 1 << 29)) ||
  report_failure "the heap of 60 bots is not below 512 MiB: output=$bots_output"

touch "$full_home/lib/wildhearth-runtime-0.0.1.jar"
if output=$("$full_home/bin/wildhearth" --version 2>&1) || [[ $output != *wildhearth-runtime-0.0.1.jar* ]]; then
  report_failure "a jar of another version is not refused by name: output=$output"
fi

size_bytes=$(wc -c <"$server_archive")
((size_bytes < MAX_SERVER_ARCHIVE_BYTES)) ||
  report_failure "the server archive is too large: size_bytes=$size_bytes limit=$MAX_SERVER_ARCHIVE_BYTES"
for module_directory in "$OLDPWD"/testing/*/; do
  module=$(basename "$module_directory")
  if compgen -G "$server_home/lib/wildhearth-$module-[0-9]*" >/dev/null; then
    report_failure "the server archive has a test module: module=$module"
  fi
done
"$server_home/bin/wildhearth" cluster up --dir "$cluster_directory" --workers 1 --gateways 1 --base-port 0 \
  --set jvm.memory_limit_bytes=6000MiB --set jvm.collector=serial
"$server_home/bin/wildhearth" cluster status --dir "$cluster_directory"
"$server_home/bin/wildhearth" world census --dir "$cluster_directory"
