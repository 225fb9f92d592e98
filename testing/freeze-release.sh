#!/usr/bin/env bash
# Makes this tree the previous release of ReleasedFormatsTest and UpgradeIT: saves the description of its formats, and its own jars.
# The tests then need neither Git's history nor a download.
set -euo pipefail

root_directory=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
source "$root_directory/operations/distribution/bin/find-java.sh"
module_directory=$root_directory/testing/system-tests
output_directory=$module_directory/src/test/resources/released

cd "$root_directory"
./wildhearth --version
mkdir -p "$output_directory"
mvn --batch-mode --no-transfer-progress --quiet --projects testing/system-tests --also-make test \
  -Dtest=ReleasedFormatsTest#savesFormatsOfThisBuild -Dformats.freeze=true

mapfile -t jar_names < <(grep '^wildhearth-' build/current/server-jars)
(cd build/current/lib && "$JAVA_HOME/bin/jar" --create --no-manifest --file "$output_directory/jars.zip" "${jar_names[@]}")
ls -l "$output_directory"
