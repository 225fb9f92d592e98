#!/usr/bin/env bash
# Builds the distribution archive. `./wildhearth package` runs it in the repository root.
# Usage: package.sh BUILD_DIRECTORY OUTPUT_DIRECTORY
set -euo pipefail

build_directory=$1
output_directory=$2
version=$(sed -n 's|^  <version>\(.*\)</version>$|\1|p' pom.xml)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
archive_root=$staging_directory/wildhearth-$version

# Usage: add_maven_file ARTIFACT_ID EXTENSION SOURCE_FILE
add_maven_file() {
  local target=$archive_root/maven/dev/wildhearth/$1/$version/$1-$version.$2
  mkdir -p "$(dirname "$target")"
  cp "$3" "$target"
  "$(command -v sha1sum || command -v shasum)" <"$target" | cut -d ' ' -f 1 >"$target.sha1"
}

mkdir -p "$archive_root"
cp -R "$build_directory/bin" "$build_directory/lib" operations/distribution/deploy operations/distribution/systemd "$archive_root"
for path in README.md docs examples scenarios; do
  if [[ -e $path ]]; then
    tar -c --exclude target --exclude node_modules -f - "$path" | tar -x -C "$archive_root" -f -
  fi
done
cp -R sdk/protocol/src/main/protobuf "$archive_root/protobuf"

# The SDK, the plug-in API, its test fixture, and the modules that they depend on.
add_maven_file wildhearth-parent pom pom.xml
for module in client game-api engine game protocol world codec; do
  add_maven_file "wildhearth-$module" pom "sdk/$module/pom.xml"
  add_maven_file "wildhearth-$module" jar "$build_directory/lib/wildhearth-$module-$version.jar"
done

# Only the TypeScript SDK needs Node.js, so an archive for servers can be built without it.
mkdir "$archive_root/npm"
if ! { npm ci --silent && npm run --silent --workspace sdk/client-typescript build &&
  npm pack --silent --workspace sdk/client-typescript --pack-destination "$archive_root/npm"; } >&2; then
  echo "warning: the archive lacks the TypeScript SDK, whose build needs Node.js 20.19 or later and npm" >&2
fi

tar -c -z -C "$staging_directory" -f "$staging_directory/archive.tar.gz" "wildhearth-$version"
mv "$staging_directory/archive.tar.gz" "$output_directory/wildhearth-$version.tar.gz"
echo "$output_directory/wildhearth-$version.tar.gz"
