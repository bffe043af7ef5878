package io.tierflow.simulation.workload;

import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.invariant.CausalOrderInvariant;
import io.tierflow.simulation.invariant.CausalOrderInvariant.Write;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Publishes through one gateway, each message after the previous one's response. A message passes
 * from the slot of its key to an instance in another slot, so the chain uses all channels.
 */
public final class CausalChainCase extends WorkloadCase {
  private static final int COLLECTOR_COUNT = 3;

  /** Creates the cases of one run, which share their observer. */
  public static final class Factory implements CaseFactory {
    private @Nullable CausalOrderInvariant invariant;

    @Override
    public String name() {
      return "CAUSAL_CHAIN";
    }

    @Override
    public WorkloadCase createCase(Workload workload, String id) {
      if (invariant == null) {
        invariant = new CausalOrderInvariant();
        workload.getCluster().addObserver(invariant);
      }
      return new CausalChainCase(workload, id, invariant);
    }
  }

  private final CausalOrderInvariant invariant;
  private final List<Long> instanceKeys = new ArrayList<>();
  private final List<List<Write>> chains = new ArrayList<>();
  private @Nullable RunningNode gateway;
  private int remainingCount = random.nextInt(10, 60);

  private CausalChainCase(Workload workload, String id, CausalOrderInvariant invariant) {
    super(workload, id);
    this.invariant = invariant;
  }

  @Override
  void start() {
    if (instanceKeys.size() == COLLECTOR_COUNT) {
      publishNext();
      return;
    }
    String collectorId = id + "-" + instanceKeys.size();
    createIdempotently(
        Commands.createCollector(collectorId, getCorrelationKey(instanceKeys.size())),
        collectorId,
        key -> {
          instanceKeys.add(key);
          start();
        });
  }

  @Override
  void verifyResult() {
    chains.forEach(invariant::verifyChain);
  }

  private void publishNext() {
    if (remainingCount-- == 0) {
      cancelRemainingInstances();
      return;
    }
    int index = random.nextInt(COLLECTOR_COUNT);
    String key = getCorrelationKey(index);
    String marker = invariant.createMarker();
    setStep("publish " + marker);
    client.sendOnce(
        this::selectGateway,
        Commands.publishValue(key, marker),
        null,
        result -> {
          if (result.isOk()) {
            chains.getLast().add(new Write(marker, Slots.getSlotOfCorrelationKey(key)));
            chains.getLast().add(new Write(marker, Keys.getSlot(instanceKeys.get(index))));
          } else {
            gateway = null;
          }
          runAfterThinkTime(this::publishNext);
        });
  }

  /** Nothing carries the checkpoint from one gateway's client to another gateway. */
  private @Nullable RunningNode selectGateway() {
    if (gateway == null || !gateway.process().isAlive()) {
      gateway = workload.getCluster().pickRunningNode();
      chains.add(new ArrayList<>());
    }
    return gateway;
  }

  private void cancelRemainingInstances() {
    if (instanceKeys.isEmpty()) {
      waitUntilApplied();
    } else {
      cancelInstance(instanceKeys.removeLast(), this::cancelRemainingInstances);
    }
  }

  private void waitUntilApplied() {
    if (chains.stream().allMatch(invariant::hasApplied)) {
      setStep(null);
    } else {
      setStep("a store with the acknowledged writes");
      client.retryLater(this::waitUntilApplied);
    }
  }

  private String getCorrelationKey(int index) {
    return id + "-key-" + index;
  }
}
