package io.tierflow.loadtest.load;

import io.tierflow.loadtest.history.Answer;
import io.tierflow.loadtest.metrics.Timing;
import io.tierflow.loadtest.workload.Message;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.ArrayDeque;

/**
 * Creates, feeds and closes a lane's shipments.
 *
 * <p>Each arrival goes to a random shipment that has no message in flight, which keeps the order
 * per key without making arrivals depend on responses. If there is none, the arrival waits in the
 * backlog with its scheduled time. Creations follow the arrivals at a fixed ratio, so that the
 * population does not drift.
 */
final class ShipmentTraffic {
  private static final int MAX_BACKLOG = 250_000;
  private static final int MAX_SENDS_PER_TICK = 500;
  private static final int MAX_OPEN_JOBS_WHILE_CLOSING = 10_000;
  private static final int FIRST_MESSAGE_PENDING = Integer.MIN_VALUE;

  private final LaneContext lane;
  private final Publisher publisher;
  private final PoissonArrivals arrivals;
  private final double ratePerScale;
  private final IdlePool idleShipments;
  private final ArrayDeque<Timing> backlog = new ArrayDeque<>();

  /** New shipments that get the next arrivals, before their subscriptions are open. */
  private final IntArrayFIFOQueue newShipments = new IntArrayFIFOQueue();

  /**
   * The next position of each shipment whose first two jobs are not completed. It gets no second
   * message before that, since a job that it triggered would wait for their service times.
   */
  private final Int2IntOpenHashMap startingShipments = new Int2IntOpenHashMap();

  private int nextInstance;
  private int uncreatedCount;
  private int unclosedCount;
  private double creationCredit;

  /** {@code sampleSize} is the number of live shipments to close at the end. */
  ShipmentTraffic(
      LaneContext lane, Publisher publisher, int laneCount, int population, int sampleSize) {
    this.lane = lane;
    this.publisher = publisher;
    arrivals = new PoissonArrivals(lane);
    ratePerScale = lane.workload().getShipmentMessageRate() / laneCount;
    idleShipments = new IdlePool(population + population / 100);
    nextInstance = lane.checker().restoreShipments(idleShipments::addShipment);
    uncreatedCount = Math.max(0, population - idleShipments.getSize());
    unclosedCount = sampleSize;
  }

  /** Keeps up to {@code windowSize} creations in flight, and returns whether all are sent. */
  boolean createPopulation(int windowSize) {
    for (; uncreatedCount > 0 && publisher.getInFlightCount() < windowSize; uncreatedCount--) {
      int shipment = nextInstance++;
      int position = lane.plan().getResumePosition(shipment);
      publisher.createInstance(
          shipment,
          position,
          null,
          answer -> {
            if (answer.status().isOk()) {
              idleShipments.addShipment(shipment, position);
            } else {
              uncreatedCount = 0;
            }
          });
    }
    return uncreatedCount == 0;
  }

  void setScale(double scale) {
    arrivals.setRate(scale * ratePerScale);
  }

  boolean hasBacklog() {
    return !backlog.isEmpty();
  }

  void sendDueMessages() {
    arrivals.emitDueArrivals(this::acceptArrival);
    for (int i = 0; i < MAX_SENDS_PER_TICK && hasBacklog() && publisher.hasCapacity(); i++) {
      if (!newShipments.isEmpty()) {
        sendMessage(newShipments.dequeueInt(), 0, backlog.remove());
      } else if (!idleShipments.isEmpty()) {
        IdlePool.Entry entry = idleShipments.removeRandom(lane.random());
        sendMessage(entry.shipment(), entry.position(), backlog.remove());
      } else {
        break;
      }
    }
    if (!arrivals.isRunning() && publisher.getInFlightCount() == 0) {
      skipBacklog();
    }
  }

  private void skipBacklog() {
    backlog.forEach(Timing::recordSkip);
    backlog.clear();
  }

  private void acceptArrival(Timing timing) {
    if (backlog.size() == MAX_BACKLOG) {
      timing.recordSkip();
      return;
    }
    backlog.add(timing);
    creationCredit += 1 / lane.workload().getMessagesPerShipment();
    if (creationCredit >= 1 && publisher.hasCapacity()) {
      creationCredit--;
      createShipment(timing);
    }
  }

  private void createShipment(Timing timing) {
    int shipment = nextInstance++;
    startingShipments.put(shipment, FIRST_MESSAGE_PENDING);
    publisher.createInstance(
        shipment,
        0,
        timing,
        answer -> {
          if (answer.status().isOk()) {
            newShipments.enqueue(shipment);
          } else {
            startingShipments.remove(shipment);
          }
        });
  }

  private void sendMessage(int shipment, int position, Timing timing) {
    publisher.publishMessage(
        shipment, position, timing, answer -> handleAnswer(shipment, position, answer));
  }

  /** After an unexpected status the shipment is abandoned; the checker has reported it. */
  private void handleAnswer(int shipment, int position, Answer answer) {
    if (answer.isRefused()) {
      releaseShipment(shipment, position);
    } else if (answer.isPublished() && position != Message.CLOSE) {
      releaseShipment(shipment, lane.plan().getNextPosition(shipment, position));
    }
  }

  private void releaseShipment(int shipment, int position) {
    if (startingShipments.containsKey(shipment)) {
      startingShipments.put(shipment, position);
    } else {
      idleShipments.addShipment(shipment, position);
    }
  }

  /** The shipment's customs check is completed, so that it now waits for messages. */
  void markStarted(int shipment) {
    if (startingShipments.containsKey(shipment)) {
      int position = startingShipments.remove(shipment);
      if (position != FIRST_MESSAGE_PENDING) {
        idleShipments.addShipment(shipment, position);
      }
    }
  }

  /** Ends the wait of live shipments in random order, and returns whether none is left to close. */
  boolean closeShipments(int windowSize) {
    skipBacklog();
    while (!newShipments.isEmpty()) {
      releaseShipment(newShipments.dequeueInt(), 0);
    }
    while (unclosedCount > 0
        && !idleShipments.isEmpty()
        && publisher.getInFlightCount() < windowSize
        && lane.checker().getOpenJobCount() < MAX_OPEN_JOBS_WHILE_CLOSING) {
      IdlePool.Entry entry = idleShipments.removeRandom(lane.random());
      unclosedCount--;
      int shipment = entry.shipment();
      closeShipment(
          shipment,
          entry.position() < 0 ? entry.position() : lane.plan().getClosingPosition(shipment));
    }
    return unclosedCount == 0 || (idleShipments.isEmpty() && startingShipments.isEmpty());
  }

  private void closeShipment(int shipment, int position) {
    publisher.publishMessage(
        shipment,
        position,
        null,
        answer -> {
          if (answer.isPublished() && position != Message.CLOSE) {
            closeShipment(shipment, Message.CLOSE);
          }
        });
  }
}
