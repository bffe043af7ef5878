package io.tierflow.integration.upgrade;

import io.tierflow.cli.Main;
import io.tierflow.integration.support.ChildProcess;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.Release;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A build of the next feature level: this one, with a few classes recompiled. It changes all
 * records, two requests and the model language, each behind the gate that CONTRIBUTING.md
 * prescribes.
 */
final class NextLevelBuild {
  static final int LEVEL = FeatureLevels.SUPPORTED.getMax() + 1;
  static final String RELEASE = Release.getVersion() + "-next";

  private static final Path HOME = Path.of(System.getProperty("tierflow.home"));
  private static final String FEATURES = NextLevelFeatures.class.getName();

  private final Path classDirectory;

  NextLevelBuild(Path classDirectory) throws IOException {
    this.classDirectory = classDirectory;
    SourceEdits edits = new SourceEdits(HOME);
    edits.setField("FeatureLevels", "MAX_LEVEL", "$0 + 1");
    edits.setField("Release", "VERSION", '"' + RELEASE + '"');
    changeRecords(edits);
    changeRequests(edits);
    changeModels(edits);
    edits.compileClasses(classDirectory);
  }

  /** Starts this build's {@code tierflow}. The nodes of a local cluster inherit its class path. */
  ChildProcess startCommand(String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + HOME.resolve("config/tool-jvm.options"),
                "-Dtierflow.home=" + HOME,
                "-cp",
                classDirectory + File.pathSeparator + System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(List.of(arguments));
    return ChildProcess.start(classDirectory, Map.of(), command);
  }

  private static void changeRecords(SourceEdits edits) throws IOException {
    edits.setField("RecordWriter", "NEWEST_VERSION", Integer.toString(LEVEL));
    // A record and a nested section each begin with a marker.
    for (String markerEnd : List.of("length = MARKER_BYTES;", "array[start + 1] = 0;")) {
      edits.replaceMatch(
          "RecordWriter",
          Pattern.quote(markerEnd),
          match ->
              match.group()
                  + "if (getVersion() >= %d) writeLong(%s.RECORD_FIELD);"
                      .formatted(LEVEL, FEATURES));
    }
    edits.replaceMatch(
        "RecordReader",
        "(?s)this.version = .*?;",
        match ->
            match.group()
                + "if (version >= %d && !section.isEmpty()) %s.checkRecordField(readLong());"
                    .formatted(LEVEL, FEATURES));
  }

  private static void changeRequests(SourceEdits edits) throws IOException {
    edits.prependToMethod(
        "LeaderLink",
        "sendToLeader",
        "if (context.causalContext.getFeatureLevel() >= %d) %s.encodeRequests(<RequestBatch.Builder>);"
            .formatted(LEVEL, FEATURES));
    edits.prependToMethod(
        "WorkflowEngine",
        "executeRequest",
        """
        if (%1$s.isEncoded(<Request>)) {
          boolean hasNextLevel = <Transaction>.getFeatureLevel() >= %2$d;
          executeRequest(<GatewayId>, %1$s.decodeRequest(<Request>, hasNextLevel), <Transaction>);
          return;
        }
        """
            .formatted(FEATURES, LEVEL));
  }

  private static void changeModels(SourceEdits edits) throws IOException {
    edits.prependToMethod(
        "XmlParser",
        "parseDefinitions",
        """
        if (%1$s.hasNewElement(<byte[]>)) {
          <ModelReport>.requireFeatureLevel(%2$d, "nextLevelTask");
          return parseDefinitions(%1$s.replaceNewElements(<byte[]>), <ModelReport>);
        }
        """
            .formatted(FEATURES, LEVEL));
  }
}
