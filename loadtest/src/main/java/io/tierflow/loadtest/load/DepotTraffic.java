package io.tierflow.loadtest.load;

import io.tierflow.loadtest.metrics.Timing;
import io.tierflow.loadtest.workload.Message;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The messages to a lane's depots, which follow a Zipf distribution over the depots of all lanes.
 * The hottest depot receives more messages than one call at a time can carry, so they overlap.
 */
final class DepotTraffic {
  private static final double ZIPF_EXPONENT = 1.1;

  private final LaneContext lane;
  private final Publisher publisher;
  private final PoissonArrivals arrivals;
  private final double[] cumulativeWeights;
  private final double ratePerScale;
  private final int[] nextPositions;
  private int inFlightCount;
  private boolean isClosed;

  DepotTraffic(
      LaneContext lane, Publisher publisher, int laneIndex, int laneCount, boolean usesHotKey) {
    this.lane = lane;
    this.publisher = publisher;
    arrivals = new PoissonArrivals(lane);
    nextPositions = new int[lane.plan().getDepotCount()];
    cumulativeWeights = new double[nextPositions.length];
    double laneWeight = 0;
    for (int depot = 0; depot < cumulativeWeights.length; depot++) {
      laneWeight += getWeight(depot * laneCount + laneIndex, usesHotKey);
      cumulativeWeights[depot] = laneWeight;
    }
    double totalWeight =
        IntStream.range(0, lane.workload().getDepotCount())
            .mapToDouble(rank -> getWeight(rank, usesHotKey))
            .sum();
    ratePerScale =
        laneWeight == 0 ? 0 : lane.workload().getDepotMessageRate() * laneWeight / totalWeight;
  }

  private static double getWeight(int rank, boolean usesHotKey) {
    return usesHotKey && rank > 0 ? 0 : Math.pow(rank + 1, -ZIPF_EXPONENT);
  }

  void createDepots() {
    for (int depot = 0; depot < nextPositions.length; depot++) {
      publisher.createInstance(depot, 0, null, _ -> {});
    }
  }

  void setScale(double scale) {
    arrivals.setRate(scale * ratePerScale);
  }

  void sendDueMessages() {
    arrivals.emitDueArrivals(this::sendMessage);
  }

  private void sendMessage(Timing timing) {
    if (!publisher.hasCapacity()) {
      timing.recordSkip();
      return;
    }
    double draw = lane.random().nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, draw);
    int depot = index < 0 ? -index - 1 : index;
    inFlightCount++;
    publisher.publishMessage(depot, nextPositions[depot]++, timing, _ -> inFlightCount--);
  }

  /** Closes the depots once all their messages are answered, and returns whether it has. */
  boolean closeDepots() {
    if (!isClosed && inFlightCount == 0) {
      isClosed = true;
      for (int depot = 0; depot < nextPositions.length; depot++) {
        publisher.publishMessage(depot, Message.CLOSE, null, _ -> {});
      }
    }
    return isClosed;
  }
}
