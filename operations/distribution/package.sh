#!/usr/bin/env bash
# Builds the full archive and the server archive. `./wildhearth package` runs it in the repository root.
# Usage: package.sh BUILD_DIRECTORY OUTPUT_DIRECTORY
set -euo pipefail

build_directory=$1
output_directory=$2
version=$(sed -n 's|^  <version>\(.*\)</version>$|\1|p' pom.xml)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
archive_root=$staging_directory/wildhearth-$version
server_root=$staging_directory/wildhearth-server-$version

# Usage: add_maven_file ARTIFACT_ID SUFFIX SOURCE_FILE
add_maven_file() {
  local target=$archive_root/maven/dev/wildhearth/$1/$version/$1-$version$2
  mkdir -p "$(dirname "$target")"
  cp "$3" "$target"
  "$(command -v sha1sum || command -v shasum)" <"$target" | cut -d ' ' -f 1 >"$target.sha1"
}

# Usage: add_common_files ARCHIVE_ROOT
add_common_files() {
  mkdir -p "$1"
  cp -R "$build_directory/bin" operations/distribution/{deploy,systemd} README.md CHANGELOG.md docs "$1"
  tar -c --exclude target --exclude node_modules -f - examples scenarios | tar -x -C "$1" -f -
}

# Usage: write_archive ARCHIVE_ROOT
write_archive() {
  (cd "$1/lib" && printf '%s\n' *.jar >jar-names)
  tar -c -z -C "$staging_directory" -f "$1.tar.gz" "${1##*/}"
  mv "$1.tar.gz" "$output_directory"
  echo "$output_directory/${1##*/}.tar.gz"
}

# Keeps the native libraries for x86-64 and AArch64 Linux with glibc. The others are 78 MB. Usage: trim_rocksdb JAR
trim_rocksdb() {
  local contents=$staging_directory/rocksdb
  mkdir "$contents"
  (cd "$contents" && "$JAVA_HOME/bin/jar" -x -f "$1" org librocksdbjni-linux{64,-aarch64}.so)
  "$JAVA_HOME/bin/jar" -c -f "$1" -C "$contents" .
}

add_common_files "$server_root"
mkdir "$server_root/lib"
grep -vE -- '-(osx|windows)-' "$build_directory/server-jars" | while read -r jar_name; do
  cp "$build_directory/lib/$jar_name" "$server_root/lib"
done
trim_rocksdb "$server_root"/lib/rocksdbjni-*.jar

add_common_files "$archive_root"
cp -R "$build_directory/lib" "$archive_root"
cp -R sdk/protocol/src/main/protobuf "$archive_root/protobuf"

# The SDK, the plug-in API, its test fixture, and the modules that they depend on.
add_maven_file wildhearth-parent .pom pom.xml
for module in client game-api engine game protocol world codec; do
  source_directory=$staging_directory/sources/$module
  mkdir -p "$source_directory"
  cp -R "sdk/$module/src/main/java/." "$source_directory"
  if [[ $module == protocol ]]; then
    cp -R "$build_directory/protobuf-sources/." "$source_directory"
  fi
  "$JAVA_HOME/bin/jar" -c -f "$source_directory.jar" -C "$source_directory" .
  add_maven_file "wildhearth-$module" .pom "sdk/$module/pom.xml"
  add_maven_file "wildhearth-$module" .jar "$build_directory/lib/wildhearth-$module-$version.jar"
  add_maven_file "wildhearth-$module" -sources.jar "$source_directory.jar"
done
(cd "$staging_directory/sources" && find . -name '*.java' >../source-files &&
  "$JAVA_HOME/bin/javadoc" -quiet -Xdoclint:none -notimestamp -windowtitle "Wildhearth $version" \
    -d "$archive_root/javadoc" -cp "$(printf '%s:' "$archive_root"/lib/*.jar)" @../source-files >&2)

# Only the TypeScript SDK needs Node.js, so the archives can be built without it.
mkdir "$archive_root/npm"
if ! { npm ci --silent && npm run --silent --workspace sdk/client-typescript build &&
  npm pack --silent --workspace sdk/client-typescript --pack-destination "$archive_root/npm"; } >&2; then
  echo "warning: the archive lacks the TypeScript SDK, whose build needs Node.js 20.19 or later and npm" >&2
fi

write_archive "$server_root"
write_archive "$archive_root"
