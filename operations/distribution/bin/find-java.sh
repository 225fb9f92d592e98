# Sourced by the wildhearth scripts. Exports JAVA_HOME for Java 25 or later, or exits with installation instructions.

is_supported_java_home() {
  [[ -x $1/bin/java && -r $1/release ]] &&
    [[ $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] &&
    ((BASH_REMATCH[1] >= 25))
}

find_java_home() {
  local candidate path_java_home
  if is_supported_java_home "${JAVA_HOME:-}"; then
    echo "$JAVA_HOME"
    return
  fi
  path_java_home=$(java -XshowSettings:properties -version 2>&1 | sed -n 's/^ *java\.home = //p') || true
  for candidate in "$path_java_home" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_supported_java_home "$candidate"; then
      echo "$candidate"
      return
    fi
  done
  return 1
}

if ! JAVA_HOME=$(find_java_home); then
  echo "error: Wildhearth needs JDK 25 or later, and found none in JAVA_HOME, PATH or the usual directories." >&2
  echo "Install one from https://adoptium.net/temurin/releases/?version=25 and set JAVA_HOME to it." >&2
  exit 1
fi
export JAVA_HOME
