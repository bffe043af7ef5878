# Replaces the outdated pods of STATEFUL_SET one at a time, and exits once all are current and ready.
# Each iteration starts from the API's state, so the script can be restarted at any point.
set -uo pipefail
source /scripts/api.sh
# As process 1, bash would ignore SIGTERM.
trap 'exit 143' TERM

readonly POLL_INTERVAL_SECONDS=2
readonly PODS_PATH=/api/v1/namespaces/$NAMESPACE/pods

# Prints one object for each pod that the StatefulSet requires, highest id first. A pod that is
# missing or terminating counts as current, because its successor will be.
list_pods() {
  local stateful_set selector pod_list
  stateful_set=$(call_api GET "/apis/apps/v1/namespaces/$NAMESPACE/statefulsets/$STATEFUL_SET") || return
  jq --exit-status '.status.observedGeneration == .metadata.generation' <<<"$stateful_set" >/dev/null || return
  selector=$(jq --raw-output '.spec.selector.matchLabels | to_entries | map("\(.key)=\(.value)") | join(",")' <<<"$stateful_set")
  pod_list=$(call_api GET "$PODS_PATH?labelSelector=$selector") || return
  jq --slurp '
    .[0] as $set
    | INDEX(.[1].items[] | select(.metadata.deletionTimestamp == null); .metadata.name) as $pod_by_name
    | [range($set.spec.replicas - 1; -1; -1)
      | "\($set.metadata.name)-\(.)" as $name
      | $pod_by_name[$name] as $pod
      | {
        name: $name,
        uid: $pod.metadata.uid,
        resource_version: $pod.metadata.resourceVersion,
        is_outdated: ($pod != null and $pod.metadata.labels["controller-revision-hash"] != $set.status.updateRevision),
        is_ready: any($pod.status.conditions[]?; .type == "Ready" and .status == "True"),
        is_stopped: ($pod.status.phase == "Pending" or $pod.status.containerStatuses[0].state.waiting != null)
      }]' <<<"$stateful_set$pod_list"
}

# Usage: query_pods FILTER. Applies a jq filter to the result of the last list_pods.
query_pods() {
  jq --raw-output "$1" <<<"$pods"
}

# A node whose container cannot start is part of no quorum, and the update may be its repair. The
# precondition fails if the container has started since the listing.
delete_stopped_pods() {
  local name resource_version
  while read -r name resource_version; do
    call_api DELETE "$PODS_PATH/$name" --data "{\"preconditions\": {\"resourceVersion\": \"$resource_version\"}}" >/dev/null &&
      echo "Deleted $name, whose node was not running"
  done < <(query_pods '.[] | select(.is_outdated and .is_stopped) | "\(.name) \(.resource_version)"')
}

# 'can-stop' reserves nothing. The eviction takes the disruption budget, which excludes a drain.
evict_pod() {
  local name=$1 uid=$2 response
  tierflow node can-stop --id "${name##*-}" --address "$GRPC_ADDRESSES" 2>&1 || return
  if response=$(call_api POST "$PODS_PATH/$name/eviction" --data "{\"apiVersion\": \"policy/v1\", \"kind\": \"Eviction\",
    \"metadata\": {\"name\": \"$name\"}, \"deleteOptions\": {\"preconditions\": {\"uid\": \"$uid\"}}}" 2>/dev/null); then
    echo "Evicted $name"
  else
    echo "Cannot evict $name: $(jq --raw-output .message <<<"$response")"
  fi
}

# Prints what it has done or waits for, and succeeds only if the update is complete.
advance_update() {
  local pods awaited_names name uid
  if ! pods=$(list_pods); then
    echo "Waiting for the status of the StatefulSet $STATEFUL_SET"
    return 1
  fi
  delete_stopped_pods
  # A revision whose first pod never becomes ready goes no further.
  awaited_names=$(query_pods 'map(select(.is_stopped or (.is_outdated or .is_ready | not)) | .name) | join(", ")')
  # An outdated pod that is not ready has used up the disruption budget, so it comes first.
  read -r name uid < <(query_pods 'map(select(.is_outdated)) | sort_by(.is_ready)[:1][] | "\(.name) \(.uid)"')
  if [[ -n $awaited_names ]]; then
    echo "Waiting for the readiness of $awaited_names"
  elif [[ -n $name ]]; then
    evict_pod "$name" "$uid"
  else
    query_pods 'if all(.is_ready and (.is_outdated | not)) then "All pods are current and ready" else error end'
    return
  fi
  return 1
}

last_report=
until report=$(advance_update); do
  [[ $report == "$last_report" ]] || echo "$report"
  last_report=$report
  sleep "$POLL_INTERVAL_SECONDS"
done
echo "$report"
