#!/usr/bin/env bash
# Moves each host's export to its pod's volume, for the first start and after every later `cluster export`.
# Usage: install-exports.sh EXPORTS_DIRECTORY [KUBECTL_OPTION...]
set -euo pipefail

exports_directory=${1:?usage: install-exports.sh EXPORTS_DIRECTORY [KUBECTL_OPTION...]}
shift

exit_code=0
for export_directory in "$exports_directory"/*/; do
  pod=$(basename "$export_directory")-0
  # A pod from older manifests has no install-export container.
  for container in install-export node wait-for-export; do
    if kubectl "$@" exec "$pod" -c "$container" -- true 2>/dev/null; then
      break
    fi
  done
  # The cluster file comes last and whole, because a waiting pod starts once it exists.
  tar -c -C "$export_directory" -f - . | kubectl "$@" exec -i "$pod" -c "$container" -- sh -ec '
    cd /var/lib/wildhearth
    rm -rf .incoming
    mkdir .incoming
    tar -x -C .incoming -f -
    (cd .incoming && find . -mindepth 1 -type d) | while read -r path; do mkdir -p "$path"; done
    sync -f .
    (cd .incoming && find . -type f ! -path ./cluster.yaml) | while read -r path; do mv ".incoming/$path" "$path"; done
    mv .incoming/cluster.yaml cluster.yaml
    rm -r .incoming
    sync -f .' || {
    echo "not installed: pod=$pod" >&2
    exit_code=1
    continue
  }
  # A first export holds a replica's initial state, which must never be installed twice.
  rm -r "$export_directory"
  echo "installed: pod=$pod"
done
exit "$exit_code"
