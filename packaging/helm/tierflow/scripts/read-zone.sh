# Writes the label ZONE_LABEL of the machine MACHINE_NAME to CONFIG_FILE, as the setting 'zone'.
set -euo pipefail
source /scripts/api.sh

machine=$(call_api GET "/api/v1/nodes/$MACHINE_NAME")
jq --arg key "$ZONE_LABEL" \
  '{zone: (.metadata.labels[$key] // error("The machine \(.metadata.name) has no label \($key)"))}' \
  <<<"$machine" | tee "$CONFIG_FILE"
