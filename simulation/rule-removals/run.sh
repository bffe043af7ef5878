#!/usr/bin/env bash
# Shows that the simulator detects the removal of each safety rule.
#
#   simulation/rule-removals/run.sh [RULE...]    # RULE is a patch name; default: all patches
#
# Applies each patch to a temporary copy of the files that it names, compiles them, and puts them
# first on the class path. Then runs the test that the patch's line "Detected by:" names, all
# scripted scenarios and the random seeds, until one fails. Exits with 1 if a patch does not apply,
# if the unpatched code fails, or if a removal passes all.
#
#   SEEDS             the seeds per rule (default 1-64)
#   FAULTS            fault types that every seed includes (default RESIZE,HANDOFF_FAILURE)
#   OUTPUT_DIRECTORY  receives the logs (default simulation/target/rule-removals)
#   TEST_CLASSPATH    a compiled simulator with JUnit's console launcher, which skips the build
set -euo pipefail
cd "$(dirname "$0")/../.."
source bin/find-jdk.sh

output_directory=${OUTPUT_DIRECTORY:-simulation/target/rule-removals}
scratch_directory=$(mktemp -d)
trap 'rm -rf "$scratch_directory"' EXIT
mkdir -p "$output_directory"

build_classpath() {
  bin/build -q -pl simulation -am test-compile dependency:build-classpath \
    -Dmdep.outputFile=target/classpath.txt >&2
  echo "simulation/target/test-classes:$(<simulation/target/classpath.txt)"
}

compile_patch() {
  local patch_file=simulation/rule-removals/$1.patch source_files
  mapfile -t source_files < <(sed -n 's|^+++ b/||p' "$patch_file")
  mkdir "$scratch_directory/$1"
  cp --parents "${source_files[@]}" "$scratch_directory/$1"
  patch --silent --force --strip=1 --directory="$scratch_directory/$1" <"$patch_file"
  "$JAVA_HOME/bin/javac" -proc:none -cp "$classpath" -d "$scratch_directory/$1/classes" \
    "${source_files[@]/#/$scratch_directory/$1/}"
}

# Writes the log $2 of rule $1. The other arguments select the tests. A test of a known issue fails
# when a removal ends that issue, which shows nothing about the rule's safety.
run_tests() {
  "$JAVA_HOME/bin/java" -XX:+UseParallelGC --sun-misc-unsafe-memory-access=allow \
    -cp "$scratch_directory/$1/classes:$classpath" \
    -Dsimulation.seeds="${SEEDS:-1-64}" -Dsimulation.faults="${FAULTS-RESIZE,HANDOFF_FAILURE}" \
    -Dsimulation.failFast=true -Djunit.jupiter.execution.parallel.enabled=true \
    -Djunit.jupiter.execution.parallel.mode.default=concurrent \
    org.junit.platform.console.ConsoleLauncher execute --disable-ansi-colors --details=summary \
    --fail-if-no-tests --fail-fast --exclude-tag=known-issue "${@:3}" \
    >"$output_directory/$1-$2.log" 2>&1
}

# Returns 0 unless the test that the patch of rule $1 names fails.
run_named_test() {
  local test_name status=0
  test_name=$(sed -n 's/^Detected by: //p' "simulation/rule-removals/$1.patch")
  [[ -n $test_name ]] || return 0
  run_tests "$1" scenarios --select-class="io.tierflow.simulation.${test_name%%.*}" \
    --include-methodname=".*$(tr . '#' <<<"$test_name")(#.*)?" || status=$?
  # Status 2 means that no test has the name.
  ((status != 1))
}

# Returns 0 if all scenarios and seeds pass.
run_simulator() {
  run_tests "$1" scenarios --select-package=io.tierflow.simulation \
    --include-classname='.*\.(Arbiter|Archive|ArchiveClock|Standby|StandbyDamage|Lease|BackupCut|BackupRestore|Checkpoint|Cleanup|ClusterInit|EventSimulation|RandomArchive|Reclamation|Failover|FreshnessToken|TokenCatchUp|Recovery|Durability|Replacement|Demotion|FiveReplicaDemotion|AdmissionRace|OnlyReplicaMove|ZoneOutage|StopCheck|UpgradeSimulation|VoterSet|Restore|RecoveryCommand|TopologyChange|SlotMove|HandoffRule|FiniteDisk|HeldEffectSimulation|WorkerSimulation|VerifiedTime|ContinueWithout)Test' &&
    run_tests "$1" seeds --select-class=io.tierflow.simulation.RandomSimulationTest
}

print_first_failure() {
  echo "$1: $(cat "$output_directory/$1"-{scenarios,seeds}.log 2>/dev/null |
    sed -En "s/.*className = '.*\.(\w+)', methodName = '(\w+)'.*/\1.\2/p" | sed -n 1p)"
}

classpath=${TEST_CLASSPATH:-$(build_classpath)}
rules=("$@")
if (($# == 0)); then
  mapfile -t rules < <(basename -s .patch simulation/rule-removals/*.patch)
fi
if ! run_simulator unpatched; then
  print_first_failure unpatched
  exit 1
fi
exit_status=0
for rule in "${rules[@]}"; do
  compile_patch "$rule"
  rm -f "$output_directory/$rule"-{scenarios,seeds}.log
  if run_named_test "$rule" && run_simulator "$rule"; then
    echo "$rule: NOT DETECTED"
    exit_status=1
  else
    print_first_failure "$rule"
  fi
done
exit $exit_status
