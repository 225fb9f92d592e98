#!/usr/bin/env bash
# Builds and runs the JMH benchmarks. The arguments are JMH's, for example: testing/microbenchmarks/run.sh FanOut -prof gc
set -euo pipefail

module_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
source "$module_directory/../../operations/distribution/bin/find-java.sh"
build_directory=$module_directory/target/jmh

rm -rf "$build_directory"
(cd "$module_directory/../.." &&
  mvn --batch-mode --no-transfer-progress --quiet -Pjmh --projects testing/microbenchmarks --also-make test-compile)
# The forked JVMs inherit these options, which are those of a node.
exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  -XX:+UseShenandoahGC -XX:+UseCompactObjectHeaders \
  -cp "$build_directory/test-classes:$(<"$build_directory/class-path")" org.openjdk.jmh.Main "$@"
