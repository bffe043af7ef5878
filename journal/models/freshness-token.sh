#!/usr/bin/env bash
# Runs the cases of freshness-token.cpp. Usage: freshness-token.sh [exhaustive] [walks] [removals] [arbiter] [arbiter-removals]
set -euo pipefail
build_directory=$(mktemp -d)
trap 'rm -r "$build_directory"' EXIT
g++ -O2 -std=c++20 -o "$build_directory/model" "$(dirname "$0")/freshness-token.cpp"
ulimit -s unlimited
walk_budgets=(walks=3000000 elections=8 writes=3 changes=6 kills=5 reboots=2 restores=5 moves=5)

# $1 is the expected exit code. The other arguments are the model's options.
run_case() {
  local exit_code=0
  "$build_directory/model" "${@:2}" >"$build_directory/output" || exit_code=$?
  echo "${*:2}: $(head -1 "$build_directory/output")"
  ((exit_code == $1))
}

for group in ${@:-exhaustive walks removals arbiter arbiter-removals}; do
  case $group in
    exhaustive)
      run_case 0 elections=1 writes=0 kills=0 moves=1 restores=1
      run_case 0 elections=1 writes=1 kills=1 moves=0 restores=1
      run_case 0 elections=2 writes=0 kills=1 moves=0 restores=1
      run_case 0 elections=0 writes=0 kills=0 moves=1 restores=1 changes=1
      run_case 0 elections=0 writes=0 kills=1 moves=2 restores=2
      run_case 0 elections=0 writes=0 kills=0 moves=1 restores=1 changes=2
      run_case 0 elections=1 writes=0 kills=1 moves=0 restores=0 changes=1 reboots=1
      run_case 0 elections=0 writes=0 kills=0 moves=1 restores=1 nodes=5
      ;;
    walks)
      run_case 0 "${walk_budgets[@]}" nodes=3
      run_case 0 "${walk_budgets[@]}" nodes=5
      run_case 0 "${walk_budgets[@]}" nodes=4 spares=1
      run_case 0 "${walk_budgets[@]}" nodes=5 spares=2
      ;;
    removals)
      for rule in covers_term needs_vouchers needs_catch_up revokes_durably clears_at_demotion \
        clears_at_full_admission needs_current_voucher adopts_revocations; do
        run_case 1 "${walk_budgets[@]}" nodes=3 "$rule=0"
      done
      run_case 1 "${walk_budgets[@]}" nodes=4 spares=1 needs_all_configurations=0
      for rule in needs_corroboration needs_half_of_members; do
        run_case 1 "${walk_budgets[@]}" nodes=5 "$rule=0"
      done
      ;;
    arbiter)
      run_case 0 arbiter=1 demoted=1 elections=2 writes=0 kills=0 moves=0 restores=1
      for group_options in "nodes=3 demoted=1" "nodes=5 demoted=1" "nodes=5 demoted=2" "nodes=5 spares=2 demoted=1"; do
        run_case 0 "${walk_budgets[@]}" arbiter=1 $group_options
      done
      run_case 0 "${walk_budgets[@]}" arbiter=2 nodes=5 demoted=1 walks=1000000
      ;;
    arbiter-removals)
      for rule in asks_arbiter witnesses_ask_arbiter stays_demoted forgets_demoted; do
        run_case 1 "${walk_budgets[@]}" arbiter=1 nodes=3 demoted=1 "$rule=0"
      done
      ;;
  esac
done
