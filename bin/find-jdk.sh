# Sourced by the launchers. Exports JAVA_HOME for a JDK 25, or exits with the remedy.
find_jdk() {
  local candidate
  for candidate in "${JAVA_HOME:-}" /usr/lib/jvm/* /opt/java/* /opt/jdk* "${HOME:-}"/.sdkman/candidates/java/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if grep -qs '^JAVA_VERSION="25[."]' "$candidate/release"; then
      export JAVA_HOME="$candidate"
      return
    fi
  done
  echo "Tierflow requires JDK 25, and none was found. Install it or set JAVA_HOME." >&2
  exit 1
}
find_jdk
