package io.tierflow.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.loadtest.DurationConverter;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.EventConsumerRecord;
import io.tierflow.protocol.schema.EventSegment;
import io.tierflow.protocol.schema.History;
import io.tierflow.protocol.schema.HistoryOperation;
import io.tierflow.protocol.schema.HistorySettings;
import io.tierflow.protocol.schema.Metadata;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "history",
    description = "Shows or changes which events are recorded, and how long they are kept.")
final class HistoryCommand {
  private static final long MIB = 1 << 20;

  /** The options of {@code history set}. An absent one changes nothing. */
  static final class SettingOptions {
    @Option(
        names = "--level",
        paramLabel = "LEVEL",
        description =
            "For new instances: off, instances, elements or variables. With --process, 'default' instead of 'off'.")
    @Nullable String level;

    @Option(
        names = "--process",
        paramLabel = "ID",
        description = "Sets the level only for this process and those that it calls.")
    @Nullable String processId;

    @Option(
        names = "--event-retention",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "How long events stay, if every consumer has read them.")
    @Nullable Duration eventRetention;

    @Option(
        names = "--event-max-bytes",
        paramLabel = "SIZE",
        converter = SizeConverter.class,
        description = "Beyond this size, the oldest events are deleted, read or not.")
    @Nullable Long eventMaxBytes;

    @Option(
        names = "--index-retention",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "How long the index keeps an ended instance.")
    @Nullable Duration indexRetention;

    @Option(
        names = "--index-max-bytes",
        paramLabel = "SIZE",
        converter = SizeConverter.class,
        description = "Beyond this size, the index deletes its oldest history. 0 turns it off.")
    @Nullable Long indexMaxBytes;

    @Option(
        names = "--index-node",
        paramLabel = "N",
        description = "The node that has the index. A new one has to load it.")
    @Nullable Integer indexNodeId;

    HistorySettings createChange() {
      HistorySettings.Builder change = HistorySettings.newBuilder();
      if (processId != null) {
        change.putProcessLevels(processId, parseLevel(level, "default"));
      } else if (level != null) {
        change.setLevel(parseLevel(level, "off"));
      }
      Optional.ofNullable(eventRetention)
          .ifPresent(duration -> change.setEventRetentionMillis(duration.toMillis()));
      Optional.ofNullable(eventMaxBytes).ifPresent(change::setEventMaxBytes);
      Optional.ofNullable(indexRetention)
          .ifPresent(duration -> change.setIndexRetentionMillis(duration.toMillis()));
      Optional.ofNullable(indexMaxBytes).ifPresent(change::setIndexMaxBytes);
      Optional.ofNullable(indexNodeId).ifPresent(change::setIndexNodeId);
      return change.build();
    }
  }

  /** {@code noLevelName} stands for LEVEL_UNSPECIFIED. */
  static Level parseLevel(@Nullable String name, String noLevelName) {
    if (noLevelName.equals(name)) {
      return Level.LEVEL_UNSPECIFIED;
    }
    if (name == null || !List.of("instances", "elements", "variables").contains(name)) {
      throw new CommandException(
          "The level must be " + noLevelName + ", instances, elements or variables");
    }
    return Level.valueOf(name.toUpperCase(Locale.ROOT));
  }

  static ControlRequest.Builder createRequest(HistorySettings change) {
    return ControlRequest.newBuilder()
        .setHistory(HistoryOperation.newBuilder().setConfigure(change));
  }

  @Command(name = "set", description = "Changes the cluster's settings, and shows the result.")
  void changeSettings(@Mixin SettingOptions options, @Mixin ClientOptions client) {
    submitOperation(createRequest(options.createChange()), client);
  }

  @Command(
      name = "delete-consumer",
      description = "Forgets a consumer's cursor, so that no event is retained for it.")
  void deleteConsumer(
      @Parameters(paramLabel = "NAME", description = "From 'history status'.") String name,
      @Mixin ClientOptions client) {
    submitOperation(
        ControlRequest.newBuilder()
            .setHistory(HistoryOperation.newBuilder().setDeleteConsumer(name)),
        client);
  }

  @Command(
      name = "status",
      description = "Shows the settings, the retained events and the consumers.")
  void printStatus(@Mixin ClientOptions client) {
    try (AdminClient admin = client.connection.openClient()) {
      printHistory(
          admin.getMemberView(client.command.commandLine().getErr()).getMetadata(), client);
    }
  }

  private static void submitOperation(ControlRequest.Builder request, ClientOptions client) {
    try (AdminClient admin = client.connection.openClient()) {
      admin.submitOperation(request);
      printHistory(admin.getClusterView().getMetadata(), client);
    }
  }

  private static void printHistory(Metadata metadata, ClientOptions client) {
    History history = metadata.getHistory();
    HistorySettings settings = history.getSettings();
    long eventBytes =
        history.getSegmentsList().stream().mapToLong(EventSegment::getSizeBytes).sum();
    ObjectNode json =
        ClientOptions.createObject()
            .put("level", formatLevel(settings.getLevel()))
            .put("eventRetentionMillis", settings.getEventRetentionMillis())
            .put("eventMaxBytes", settings.getEventMaxBytes())
            .put("eventBytes", eventBytes)
            .put("indexRetentionMillis", settings.getIndexRetentionMillis())
            .put("indexMaxBytes", settings.getIndexMaxBytes())
            .put("indexNode", settings.getIndexNodeId())
            .put("checkpoint", metadata.getCheckpoint())
            .put("deletedCheckpoint", history.getDeletedCheckpoint());
    List<String> lines = new ArrayList<>(List.of("Level: " + formatLevel(settings.getLevel())));
    ObjectNode processLevels = json.putObject("processLevels");
    new TreeMap<>(settings.getProcessLevelsMap())
        .forEach((processId, level) -> {
          processLevels.put(processId, formatLevel(level));
          lines.add("Level of %s: %s".formatted(processId, formatLevel(level)));
        });
    lines.add(
        "Events: %,d of at most %,d MiB, for %s"
            .formatted(
                eventBytes / MIB,
                settings.getEventMaxBytes() / MIB,
                formatDuration(settings.getEventRetentionMillis())));
    lines.add(
        settings.getIndexMaxBytes() == 0 || settings.getLevel() == Level.LEVEL_UNSPECIFIED
            ? "Index: off"
            : "Index: on node %d, at most %,d MiB, ended instances for %s"
                .formatted(
                    settings.getIndexNodeId(),
                    settings.getIndexMaxBytes() / MIB,
                    formatDuration(settings.getIndexRetentionMillis())));
    ArrayNode consumers = json.putArray("consumers");
    for (EventConsumerRecord consumer : history.getConsumersList()) {
      long checkpoint = consumer.getRetainedCheckpoint();
      boolean hasGap = checkpoint < history.getDeletedCheckpoint();
      String advanceTime = Instant.ofEpochMilli(consumer.getAdvanceMillis()).toString();
      consumers
          .addObject()
          .put("name", consumer.getName())
          .put("checkpoint", checkpoint)
          .put("advanceTime", advanceTime)
          .put("hasGap", hasGap);
      lines.add(
          "Consumer %s: at checkpoint %d since %s%s"
              .formatted(
                  consumer.getName(),
                  checkpoint,
                  advanceTime,
                  hasGap ? ", and later events have been deleted" : ""));
    }
    client.printResult(json, lines);
  }

  private static String formatLevel(Level level) {
    return level == Level.LEVEL_UNSPECIFIED ? "off" : level.name().toLowerCase(Locale.ROOT);
  }

  private static String formatDuration(long millis) {
    return Duration.ofMillis(millis).toString().substring("PT".length()).toLowerCase(Locale.ROOT);
  }
}
