package io.tierflow.cli;

import io.tierflow.protocol.schema.MigrationPlan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The plan of a migration: a picocli mixin. */
final class MigrationOptions {
  @Option(
      names = "--to-version",
      paramLabel = "N",
      description = "The target's version. Default: the latest.")
  @Nullable Integer version;

  @Option(
      names = "--to-process",
      paramLabel = "ID",
      description = "The target's process id. Default: that of the source.")
  String processId = "";

  @Option(
      names = "--map",
      paramLabel = "SOURCE_ID=TARGET_ID",
      description =
          "Map an element to one with another id. Elements with equal ids map by default.")
  List<String> mappings = new ArrayList<>();

  @Option(
      names = "--restart",
      paramLabel = "ID",
      description =
          "Leave this event unmapped, so that its timer or subscription begins again as the target defines it.")
  List<String> restartedIds = new ArrayList<>();

  MigrationPlan.Builder createPlan() {
    if (version != null && version < 1) {
      throw new CommandException("--to-version must be at least 1, but is " + version);
    }
    MigrationPlan.Builder plan =
        MigrationPlan.newBuilder()
            .setTargetProcessId(processId)
            .setTargetVersion(version == null ? 0 : version)
            .setMapsEqualIds(true);
    for (String mapping : mappings) {
      List<String> ids = ModificationOptions.splitPair("--map", mapping);
      plan.addMappingsBuilder().setSourceId(ids.getFirst()).setTargetId(ids.getLast());
    }
    restartedIds.forEach(id -> plan.addMappingsBuilder().setSourceId(id));
    return plan;
  }
}
