#!/usr/bin/env bash
# Runs the linters and all tests on a tree that is already packaged. `./wildhearth test` runs it in the repository root.
# Usage: run-checks.sh [MAVEN_ARGUMENT...]
# With an argument, only the Maven stages run.
set -euo pipefail

readonly MIN_CORES_FOR_CONCURRENT_STAGES=16
core_count=$(nproc)
log_directory=build/checks
maven_arguments=("$@")

run_maven() {
  mvn --batch-mode --no-transfer-progress --fail-at-end "${maven_arguments[@]}" "$@"
}

run_process_tests() {
  run_maven -Pprebuilt --projects testing/system-tests --also-make -Dtest=none verify
}

run_unit_tests() {
  run_maven -Pprebuilt --threads $(((core_count + 7) / 8)) '-Dsurefire.excludes=**/node/plugin/*,**/*$*' test
}

# These depend on real time limits of 10 to 500 ms, so they run after the other stages have released the cores.
run_rule_timeout_tests() {
  run_maven -Pprebuilt --projects servers/node --also-make '-Dtest=dev.wildhearth.node.plugin.*Test' test
}

run_web_and_archive_checks() {
  MAVEN_PROFILE=prebuilt operations/console/web/check.sh && operations/distribution/check.sh
}

run_lint() {
  run_maven -Plint --threads $(((core_count + 7) / 8)) spotless:check test-compile
}

# Prints the output of the function STAGE in one piece when it ends. Usage: run_stage STAGE
run_stage() {
  local start_seconds=$SECONDS result=PASSED
  echo "STARTED: stage=$1 log=$log_directory/$1.log"
  "run_$1" >"$log_directory/$1.log" 2>&1 </dev/null || result=FAILED
  echo "$result: stage=$1 seconds=$((SECONDS - start_seconds))" | tee -a "$log_directory/results" >>"$log_directory/$1.log"
  flock "$log_directory" cat "$log_directory/$1.log"
}

# Longest first.
stages=(process_tests unit_tests)
if [[ $# -eq 0 ]]; then
  stages+=(web_and_archive_checks)
fi
stages+=(lint)

rm -rf "$log_directory"
mkdir -p "$log_directory"
for stage in "${stages[@]}"; do
  run_stage "$stage" &
  if ((core_count < MIN_CORES_FOR_CONCURRENT_STAGES)); then
    wait
  fi
done
wait
stages+=(rule_timeout_tests)
run_stage rule_timeout_tests

echo
cat "$log_directory/results"
[[ $(grep -c '^PASSED' "$log_directory/results") -eq ${#stages[@]} ]]
