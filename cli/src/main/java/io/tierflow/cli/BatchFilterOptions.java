package io.tierflow.cli;

import io.tierflow.gateway.rest.BatchFilters;
import io.tierflow.gateway.validation.InvalidRequestException;
import io.tierflow.protocol.schema.FilterCondition;
import io.tierflow.protocol.schema.FilterCondition.Field;
import io.tierflow.protocol.schema.InstanceFilter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The instances of a batch: a picocli mixin. */
final class BatchFilterOptions {
  @Option(names = "--process", paramLabel = "ID", description = "Only of this process.")
  @Nullable String processId;

  @Option(names = "--process-version", paramLabel = "N", description = "Only of this version.")
  @Nullable Integer version;

  @Option(names = "--element", paramLabel = "ID", description = "Only those at this element now.")
  @Nullable String elementId;

  @Option(names = "--incident", description = "Only those with an open incident.")
  boolean needsIncident;

  @Option(
      names = "--error-type",
      paramLabel = "TYPE",
      description = "Only with an incident of this type, such as JOB_NO_RETRIES.")
  @Nullable String errorType;

  @Option(
      names = "--error-message",
      paramLabel = "PATTERN",
      description = "Only with an incident whose whole message matches. * is any text.")
  @Nullable String errorPattern;

  @Option(
      names = "--filter",
      paramLabel = "JSON",
      description = "Further conditions, as in the REST request.")
  @Nullable String filterJson;

  @Option(
      names = "--all",
      description = "All running instances. Required if there is no condition.")
  boolean selectsAll;

  InstanceFilter createFilter() {
    InstanceFilter.Builder filter = parseFilterJson().toBuilder();
    addEquality(filter, Field.PROCESS_ID, processId);
    addEquality(filter, Field.VERSION, version);
    addEquality(filter, Field.ELEMENT_ID, elementId);
    addEquality(filter, Field.HAS_INCIDENT, needsIncident ? Boolean.TRUE : null);
    addEquality(
        filter, Field.ERROR_TYPE, errorType == null ? null : errorType.toUpperCase(Locale.ROOT));
    if (errorPattern != null) {
      filter
          .addConditionsBuilder()
          .setField(Field.ERROR_MESSAGE)
          .setOperator(FilterCondition.Operator.LIKE)
          .addValues(errorPattern);
    }
    if (filter.getAllFields().isEmpty() && !selectsAll) {
      throw new CommandException("Select the instances, such as by --process, or give --all");
    }
    return filter.build();
  }

  private InstanceFilter parseFilterJson() {
    try {
      return filterJson == null
          ? InstanceFilter.getDefaultInstance()
          : BatchFilters.parseFilter(filterJson);
    } catch (InvalidRequestException e) {
      throw new CommandException("--filter is invalid: " + e.getMessage());
    }
  }

  private static void addEquality(
      InstanceFilter.Builder filter, Field field, @Nullable Object value) {
    if (value != null) {
      filter.addConditions(BatchFilters.createEquality(field, value));
    }
  }
}
