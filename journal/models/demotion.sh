#!/usr/bin/env bash
# Runs the cases of demotion.cpp. Usage: demotion.sh [removals] [exhaustive] [walks] [arbiter-removals] [arbiter]. Needs g++ and 2 GB.
set -u
build_directory=$(mktemp -d)
trap 'rm -r "$build_directory"' EXIT
g++ -O2 -std=c++20 -o "$build_directory/demotion" "$(dirname "$0")/demotion.cpp" || exit
run_case() { "$build_directory/demotion" "$@"; }

walks=(walks=1000000 terms=4 changes=4 writes=2 restarts=2 rollbacks=4)
coarse=(coarse_actions=1 timeout_seconds=3600)
for group in ${@:-removals exhaustive walks arbiter-removals arbiter}; do
  case $group in
    removals) # Every case must fail.
      run_case demoted=2 "${walks[@]}" enlarged_quorum=0
      run_case demoted=2 "${walks[@]}" enlarged_outgoing_quorum=0
      run_case demoted=2 "${walks[@]}" voter_minimum=0
      run_case demoted=2 "${walks[@]}" log_floor=0
      run_case demoted=2 "${walks[@]}" damage_limit=0
      run_case demoted=2 "${walks[@]}" changes=0 writes=1 restarts=0 wipes=2 readmission=0
      run_case demoted=2 wipes=1 terms=0 check_availability=1 resumption=0
      run_case demoted=1 nodes=3 changes=1 rollbacks=2 announcement=0 ;;
    exhaustive) # Every case of this and the next group must pass.
      run_case demoted=2 rollbacks=2 wipes=2 terms=0 check_availability=1 "${coarse[@]}"
      run_case demoted=2 rollbacks=2 "${coarse[@]}"
      run_case demoted=2 rollbacks=2 writes=1 "${coarse[@]}"
      run_case demoted=2 rollbacks=2 changes=1 terms=0 check_availability=1 "${coarse[@]}"
      run_case demoted=1 rollbacks=2 changes=1 terms=0 "${coarse[@]}" ;;
    walks)
      for demoted in 0 1 2; do
        run_case demoted=$demoted "${walks[@]}" wipes=2
        run_case demoted=$demoted "${walks[@]}" wipes=2 walks=100000 check_availability=1
      done ;;
    arbiter-removals) # Every case must fail.
      run_case arbiter=1 nodes=3 demoted=1 terms=2 rollbacks=1 writes=1 "${coarse[@]}" asks_arbiter=0
      run_case arbiter=1 nodes=3 demoted=1 terms=3 rollbacks=1 "${coarse[@]}" needs_committed_term=0
      run_case arbiter=1 nodes=3 demoted=1 terms=2 rollbacks=1 witnesses_ask_arbiter=0
      run_case arbiter=1 demoted=2 "${walks[@]}" check_availability=1 demoted_campaigns=0 ;;
    arbiter) # Every case must pass.
      run_case arbiter=1 nodes=3 demoted=1 terms=2 rollbacks=1 writes=1 "${coarse[@]}"
      run_case arbiter=1 nodes=3 demoted=1 terms=1 rollbacks=1 restarts=1 check_availability=1
      run_case arbiter=1 nodes=3 demoted=1 terms=3 rollbacks=1 "${coarse[@]}"
      run_case arbiter=1 nodes=3 demoted=1 terms=1 rollbacks=2 changes=1 "${coarse[@]}"
      for group_options in "nodes=3 demoted=1" "demoted=1" "demoted=2"; do
        run_case arbiter=1 $group_options "${walks[@]}" wipes=2 walks=200000
        run_case arbiter=1 $group_options "${walks[@]}" wipes=2 walks=20000 check_availability=1
      done ;;
  esac
done
