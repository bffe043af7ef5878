package io.tierflow.audit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.audit.history.BackupWindow;
import io.tierflow.audit.history.Deduplication;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.HistoryFiles;
import io.tierflow.audit.history.HistoryWriter;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Manifest;
import io.tierflow.audit.history.Outcome;
import io.tierflow.audit.history.State;
import io.tierflow.audit.history.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Plants one violation at a time in the export, the counts or the restore of a ledger case. */
class RecordComparisonTest {
  private static final int CASE_ID = 2;
  private static final long INSTANCE_KEY = 77;
  private static final int NEW_TOKEN = BackupWindow.FIRST_RESTORED_TOKEN;

  @TempDir Path directory;

  // Each is by a name that the test cases use.
  private final Map<String, Event.Builder> original = new LinkedHashMap<>();
  private final Map<String, Event.Builder> restored = new LinkedHashMap<>();
  private final Map<String, String> exportLines = new LinkedHashMap<>();

  private final List<String> secondExport = new ArrayList<>();
  private final Map<String, Long> counts = new HashMap<>(Map.of("ledger COMPLETED", 1L));
  private BackupWindow backup = new BackupWindow("b", 0, 0);

  @BeforeEach
  void createValidHistory() {
    addEvent(original, "create", Kind.CREATE).setToken(1);
    addEvent(original, "open", Kind.DELIVERY).setKey(10).setState(createState(List.of()));
    addEvent(original, "opened", Kind.COMPLETE).setKey(10).setToken(2);
    addMessage(original, "before", 3);
    addMessage(original, "during", 4);
    addMessage(original, "after", 5);
    addEvent(original, "close", Kind.DELIVERY)
        .setStep(Step.CLOSE)
        .setKey(11)
        .setState(createState(List.of(3, 4, 5), 2));
    addEvent(original, "closed", Kind.COMPLETE).setStep(Step.CLOSE).setKey(11).setToken(6);
    moveBackup("during");

    addEvent(restored, "read", Kind.READ).setState(createState(List.of(), 2));
    addEvent(restored, "create", Kind.CREATE).setToken(1);
    addMessage(restored, "repeat", 3).setOutcome(Outcome.ALREADY_EXISTS);
    addEvent(restored, "close", Kind.DELIVERY)
        .setStep(Step.CLOSE)
        .setKey(12)
        .setState(createState(List.of(3, NEW_TOKEN), 2));
    addEvent(restored, "end", Kind.READ).setOutcome(Outcome.NOT_FOUND);

    exportLines.put("gap", "{'gap':{'cause':'NEW_CONSUMER','cursor':{}}}");
    addLine("start", "'instance':{'action':'STARTED','level':'VARIABLES'}");
    addLine("list", "'variable':{'name':'localMessages','value':''}");
    addLine("remote list", "'variable':{'name':'remoteMessages','value':''}");
    addLine("token", "'tokens':{'deltas':{'OPEN':1}}");
    addJobLines(10);
    addLine("completions", "'variable':{'name':'completions','value':'2,'}");
    for (String list : List.of("3,", "3,4,", "3,4,5,")) {
      String element = "'element':{'key':9,'elementId':'localWait','action':";
      addLine("wait " + list, element + "'ACTIVATED'}");
      addLine("message " + list, element + "'COMPLETED'}");
      addLine("list " + list, "'variable':{'name':'localMessages','value':'" + list + "'}");
    }
    addLine("snapshot", "'isSnapshot':true,'instance':{'action':'STARTED','level':'VARIABLES'}");
    addLine("snapshot tokens", "'isSnapshot':true,'tokens':{'deltas':{'OPEN':1}}");
    addJobLines(11);
    addLine("end", "'instance':{'action':'COMPLETED','level':'VARIABLES'}");
    addLine("last token", "'tokens':{'deltas':{'OPEN':-1}}");
    secondExport.add(getLine("end"));
  }

  static Stream<Arguments> listViolations() {
    Promise order = Promise.EVENT_ORDER;
    Promise equal = Promise.EVENTS_EQUAL_RECORD;
    Promise complete = Promise.BACKUP_COMPLETE;
    Promise consistent = Promise.BACKUP_CONSISTENT;
    Promise continues = Promise.RESTORE_CONTINUES;
    return Stream.of(
        createCase("none", _ -> {}),
        createCase("gap", test -> test.replaceText("gap", "{}", "{'checkpoint':4}"), order),
        createCase("lower id", test -> test.replaceText("list", "'id':'1", "'id':'0"), order),
        createCase("lost tokens", test -> test.exportLines.remove("snapshot tokens"), order),
        createCase("stale token", test -> test.exportLines.remove("last token"), order),
        createCase("lost wait", test -> test.exportLines.remove("wait 3,"), order),
        createCase("lost job", test -> test.exportLines.remove("created 10"), order),
        createCase("open job", test -> test.exportLines.remove("completed 11"), order, equal),
        createCase("undone write", test -> test.replaceText("list 3,4,", "3,4,", "3,9,"), order),
        createCase("lost write", test -> test.exportLines.remove("list 3,4,"), equal),
        createCase("unseen job", test -> test.addJobLines(13), equal),
        createCase("other end", test -> test.replaceEnd("TERMINATED"), equal),
        createCase(
            "lost message",
            test -> test.exportLines.keySet().removeAll(List.of("wait 3,", "message 3,")),
            equal),
        createCase(
            "unseen instance",
            test ->
                test.secondExport.add(
                    test.getLine("start").replace(":77", ":78").replace("'id':'1", "'id':'2")),
            equal),
        createCase(
            "changed repeat",
            test -> test.replaceText("end", "}}", "},'timeMillis':1}"),
            Promise.EVENT_REPEAT),
        createCase(
            "count", test -> test.counts.put("ledger ACTIVE", 1L), Promise.COUNTS_EQUAL_RECORD),
        createCase(
            "absent",
            test -> test.getRestored("read").clearState().setOutcome(Outcome.NOT_FOUND),
            complete),
        createCase(
            "lost completion",
            test -> test.getRestored("read").setState(createState(List.of())),
            complete),
        createCase("lost key", test -> test.getRestored("create").setInstanceKey(78), complete),
        createCase("lost id", test -> test.getRestored("repeat").setOutcome(Outcome.OK), complete),
        createCase("with a concurrent message", test -> test.setRestoredMessages(3, 4, NEW_TOKEN)),
        createCase("lost buffer", test -> test.setRestoredMessages(NEW_TOKEN), complete),
        createCase("later message", test -> test.setRestoredMessages(3, 4, 5), consistent),
        createCase("message twice", test -> test.setRestoredMessages(3, 3, NEW_TOKEN), consistent),
        createCase("later completion", test -> test.moveBackup("open"), consistent),
        createCase("reused key", test -> test.getRestored("close").setKey(11), continues),
        createCase("no end", test -> test.restored.remove("end"), continues),
        createCase(
            "job twice",
            test -> test.getRestored("close").getStateBuilder().addCompletions(NEW_TOKEN + 1),
            continues));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listViolations")
  void reportsViolation(String name, Consumer<RecordComparisonTest> change, List<Promise> expected)
      throws IOException {
    change.accept(this);
    HistoryFiles files = new HistoryFiles(directory);
    writeHistory(files, original);
    writeHistory(files.getRestoreFiles(backup.id()), restored);
    files.getRestoreFiles(backup.id()).writeBackupWindow(backup);
    files.writeCounts(counts);
    String cutLine = "\n{'id':'1";
    Files.writeString(
        files.getExportFile(0),
        (String.join("\n", exportLines.values()) + cutLine).replace('\'', '"'));
    Files.writeString(files.getExportFile(1), String.join("\n", secondExport).replace('\'', '"'));

    Report report = Report.createEmpty();
    RecordComparison comparison = new RecordComparison(files, report);
    comparison.compareShard(CASE_ID, files.readShard(CASE_ID), report);
    comparison.compareTotals(report);

    assertThat(Stream.of(Promise.values()))
        .filteredOn(promise -> report.getTally(promise).violationCount > 0)
        .as(report::formatTable)
        .isEqualTo(expected);
  }

  private static Arguments createCase(
      String name, Consumer<RecordComparisonTest> change, Promise... expected) {
    return Arguments.of(name, change, List.of(expected));
  }

  private static void writeHistory(HistoryFiles files, Map<String, Event.Builder> events)
      throws IOException {
    HistoryWriter writer = new HistoryWriter(files);
    events.values().forEach(event -> writer.appendEvent(event.build()));
    writer.finishHistory(
        new Manifest(Manifest.FORMAT_VERSION, "run", "", 1000, Map.of(), List.of(), null));
  }

  /** Adds an event that begins after all earlier ones have ended. */
  private static Event.Builder addEvent(Map<String, Event.Builder> events, String name, Kind kind) {
    Event.Builder event =
        Event.newBuilder()
            .setCaseId(CASE_ID)
            .setKind(kind)
            .setInstanceKey(INSTANCE_KEY)
            .setStartMicros(events.size() * 10L)
            .setEndMicros(events.size() * 10L + 5);
    events.put(name, event);
    return event;
  }

  private static Event.Builder addMessage(
      Map<String, Event.Builder> events, String name, int token) {
    return addEvent(events, name, Kind.PUBLISH)
        .setStep(Step.LOCAL)
        .setDeduplication(Deduplication.MESSAGE_ID)
        .setToken(token);
  }

  private static State createState(List<Integer> messages, Integer... completions) {
    return State.newBuilder()
        .addAllLocalMessages(messages)
        .addAllCompletions(List.of(completions))
        .build();
  }

  /** The backup runs within the original event of this name. */
  private void moveBackup(String name) {
    long startMicros = Objects.requireNonNull(original.get(name)).getStartMicros();
    backup = new BackupWindow("b", startMicros + 1, startMicros + 4);
  }

  private Event.Builder getRestored(String name) {
    return Objects.requireNonNull(restored.get(name));
  }

  private void setRestoredMessages(Integer... tokens) {
    getRestored("close").setState(createState(List.of(tokens), 2));
  }

  private void addLine(String name, String change) {
    exportLines.put(
        name,
        "{'id':'%d','instanceKey':%d,'processId':'ledger-run',%s}"
            .formatted(1000 + exportLines.size(), INSTANCE_KEY, change));
  }

  private void addJobLines(long key) {
    addLine("created " + key, "'job':{'state':'CREATED','key':" + key + "}");
    addLine("completed " + key, "'job':{'state':'COMPLETED','key':" + key + "}");
  }

  private String getLine(String name) {
    return Objects.requireNonNull(exportLines.get(name));
  }

  private void replaceText(String name, String text, String replacement) {
    exportLines.put(name, getLine(name).replace(text, replacement));
  }

  private void replaceEnd(String action) {
    replaceText("end", "COMPLETED", action);
    secondExport.clear();
  }
}
