#!/usr/bin/env bash
# Type-checks, lints and tests the TypeScript SDK and the console's web code, and follows the tutorial. `./wildhearth test` runs it.
set -euo pipefail
cd "$(dirname "$0")/../../.."

if ! command -v npm >/dev/null; then
  echo "error: the console's tests need Node.js 20.19 or later and npm on PATH" >&2
  exit 1
fi
npm ci --loglevel=error
npm run --silent lint
npm run --silent test

source operations/distribution/bin/find-java.sh
# `./wildhearth test` sets MAVEN_PROFILE, because its other stages use the compiled classes meanwhile.
mvn --batch-mode --quiet ${MAVEN_PROFILE:+"-P$MAVEN_PROFILE"} test --projects testing/simulator --also-make -DforkCount=1 \
  -Dtest='PositionPropertyTest#*TypeScriptSdk,PartialEditViewTest#*TypeScriptSdk' \
  -Dpositions.typescript=true -Dpositions.seedCount=3 -Dviews.typescript=true -Dviews.seedCount=2

CHROMIUM=${CHROMIUM:-$(command -v chromium || command -v chromium-browser || command -v google-chrome || true)}
if [[ -z $CHROMIUM ]]; then
  echo "SKIPPED: the browser tests of the console and the tutorial. Install Chromium, or set CHROMIUM to its path." >&2
else
  CHROMIUM=$CHROMIUM npm run --silent test:browser
  PATH=$JAVA_HOME/bin:$PATH CHROMIUM=$CHROMIUM npm run --silent test:tutorial
fi
