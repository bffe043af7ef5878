package io.tierflow.history.testing;

import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Element;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Incident;
import io.tierflow.protocol.event.Instance;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.ReadResponse;
import io.tierflow.protocol.event.Resolved;
import io.tierflow.protocol.event.Tokens;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;

/** The events of the `shipment` workload at 463 instances and 30,000 messages a second. */
public final class ShipmentEvents {
  private static final double INSTANCES_PER_MILLI = 0.463;
  private static final int MESSAGES_PER_MILLI = 30;
  private static final Map<String, Integer> WAITS =
      Map.of("wait", 1, "tracking-received", 1, "customs-received", 1);

  private record Step(long dueMillis, Runnable action) {}

  private final Random random = new Random(1);
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingLong(Step::dueMillis));
  private final Level level;
  private ReadResponse.Builder response = ReadResponse.newBuilder();
  private long timeMillis = RandomEngine.START_MILLIS;
  private long counter = 1L << 40;

  /** The first runningCount are those of the running instances, in no order. */
  private int[] runningNumbers = new int[1];

  private int runningCount;
  private int nextNumber;

  public ShipmentEvents(Level level) {
    this.level = level;
  }

  public static long getKey(long number) {
    return Keys.createKey(
        Slots.getSlotOfCorrelationKey(getCorrelationKey(number)), Keys.FIRST_COUNTER + number);
  }

  public static String getCorrelationKey(long number) {
    return "shipment-" + Long.toHexString(number * 0x9E3779B97F4A7C15L);
  }

  /** One in a hundred waits at customs, and one in a thousand has an incident there. */
  public ReadResponse createPopulation(int count) {
    for (int index = 0; index < count; index++) {
      int number = nextNumber++;
      if (runningCount == runningNumbers.length) {
        runningNumbers = Arrays.copyOf(runningNumbers, 2 * runningCount);
      }
      runningNumbers[runningCount++] = number;
      timeMillis += 2;
      emitInstance(number, Instance.Action.STARTED);
      emitTokens(number, Map.of("print-label", 1));
      emitTokens(number, Map.of("print-label", -1, "customs-check", 1));
      if (number % 100 != 99) {
        Map<String, Integer> deltas = new HashMap<>(WAITS);
        deltas.put("customs-check", -1);
        emitTokens(number, deltas);
      }
      if (number % 1000 == 999) {
        Incident.Builder incident =
            Incident.newBuilder()
                .setState(Incident.State.ACTIVE)
                .setKey(counter)
                .setElementId("customs-check")
                .setCreationTimeMillis(timeMillis);
        response.addEvents(createEvent(number).setIncident(incident));
      }
    }
    return finishResponse();
  }

  public ReadResponse runLoad(int durationMillis) {
    for (int index = 0; index < durationMillis; index++) {
      timeMillis++;
      if (random.nextDouble() < INSTANCES_PER_MILLI) {
        int endedIndex = random.nextInt(runningCount);
        endShipment(runningNumbers[endedIndex]);
        runningNumbers[endedIndex] = nextNumber;
        startShipment(nextNumber++);
      }
      for (int count = 0; count < MESSAGES_PER_MILLI; count++) {
        applyMessage(runningNumbers[random.nextInt(runningCount)]);
      }
      while (!steps.isEmpty() && steps.peek().dueMillis() <= timeMillis) {
        steps.poll().action().run();
      }
    }
    return finishResponse();
  }

  private void startShipment(long number) {
    emitInstance(number, Instance.Action.STARTED);
    runJob(
        number,
        "print-label",
        () -> runJob(number, "customs-check", () -> emitTokens(number, WAITS)));
  }

  private void endShipment(long number) {
    emitTokens(number, Map.of("wait", -1, "tracking-received", -1, "customs-received", -1));
    runJob(number, "send-invoice", () -> emitInstance(number, Instance.Action.COMPLETED));
  }

  /** The token returns to its element, so only a notification changes the counts. */
  private void applyMessage(long number) {
    if (level != Level.INSTANCES) {
      // A lower bound: it omits the forks, jobs and end events.
      for (String elementId : new String[] {"tracking-action", "tracking-received"}) {
        Element.Builder element =
            Element.newBuilder()
                .setKey(Keys.createKey(Keys.getSlot(getKey(number)), counter))
                .setElementId(elementId);
        response.addEvents(
            createEvent(number).setElement(element.setAction(Element.Action.ACTIVATED)));
        response.addEvents(
            createEvent(number).setElement(element.setAction(Element.Action.COMPLETED)));
      }
    }
    if (random.nextInt(10) == 0) {
      runJob(number, "tracking-notify", () -> {});
    }
  }

  /** Its duration is log-normal, with a median of 100 ms and a p99 of 2 s. */
  private void runJob(long number, String elementId, Runnable next) {
    emitTokens(number, Map.of(elementId, 1));
    long durationMillis = Math.round(100 * Math.exp(1.288 * random.nextGaussian()));
    steps.add(
        new Step(
            timeMillis + durationMillis,
            () -> {
              emitTokens(number, Map.of(elementId, -1));
              next.run();
            }));
  }

  private void emitInstance(long number, Instance.Action action) {
    Instance.Builder instance =
        Instance.newBuilder()
            .setAction(action)
            .setLevel(level)
            .setStartTimeMillis(RandomEngine.START_MILLIS + 2 * number)
            .setCorrelationKey(getCorrelationKey(number));
    response.addEvents(createEvent(number).setInstance(instance));
  }

  private void emitTokens(long number, Map<String, Integer> deltas) {
    response.addEvents(createEvent(number).setTokens(Tokens.newBuilder().putAllDeltas(deltas)));
  }

  private Event.Builder createEvent(long number) {
    long key = getKey(number);
    return Event.newBuilder()
        .setId(
            HexFormat.of().toHexDigits(timeMillis / 5000) + HexFormat.of().toHexDigits(counter++))
        .setCheckpoint(timeMillis / 5000)
        .setTimeMillis(timeMillis)
        .setInstanceKey(key)
        .setRootInstanceKey(key)
        .setDefinitionKey(1)
        .setProcessId("shipment");
  }

  private ReadResponse finishResponse() {
    Cursor.Builder cursor =
        Cursor.newBuilder().setClusterId(1).setCheckpoint(timeMillis / 5000 - 1);
    ReadResponse result =
        response
            .setResolved(Resolved.newBuilder().setCursor(cursor).setTimeMillis(timeMillis))
            .build();
    response = ReadResponse.newBuilder();
    return result;
  }
}
