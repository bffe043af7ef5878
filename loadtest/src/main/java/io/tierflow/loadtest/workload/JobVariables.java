package io.tierflow.loadtest.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import org.jspecify.annotations.Nullable;

/** What a worker reads from an activated job. */
public record JobVariables(InstanceName name, JobId job, Totals totals) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Returns null if {@code json} is not the variables of a benchmark instance. */
  public static @Nullable JobVariables parseJson(JobType type, String json) {
    JsonNode variables;
    try {
      variables = JSON.readTree(json);
    } catch (JsonProcessingException e) {
      return null;
    }
    InstanceName name =
        InstanceName.parseName(
            variables.path("shipmentId").asText(variables.path("depotId").asText()));
    if (name == null) {
      return null;
    }
    return new JobVariables(
        name,
        type == JobType.NOTIFY_CUSTOMER
            ? new JobId(name.instance(), Math.max(0, variables.path("ticket").asInt()))
            : type.createJobId(name.instance()),
        new Totals(
            variables.path("count").asLong(),
            variables.path("checksum").asLong(),
            variables.path("customsCount").asLong(),
            variables.path("customsChecksum").asLong(),
            variables.path("receiptSum").asLong()));
  }
}
