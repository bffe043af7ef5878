package io.tierflow.simulation.fault;

import io.tierflow.protocol.schema.Envelope.BodyCase;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Everything that can happen to a cluster in a random run. */
public enum FaultType {
  PACKET_LOSS(NetworkFaults::losePackets),
  DUPLICATION(NetworkFaults::duplicatePackets),
  REORDERING(NetworkFaults::reorderPackets),
  HIGH_LATENCY(NetworkFaults::raiseLatency),
  NETWORK_PARTITION(NetworkFaults::partitionNetwork),
  ISOLATION(NetworkFaults::isolateNode),
  ONE_WAY_CUT(NetworkFaults::cutOneWay),
  LINK_CUT(NetworkFaults::cutLinks),
  CONNECTION_RESET(NetworkFaults::resetConnection),
  MESSAGE_TYPE_DELAY(NetworkFaults::delayMessageType),
  SLOT_COMMAND_DELAY(injector -> NetworkFaults.delayMessages(injector, BodyCase.SLOT_COMMANDS)),
  LINK_DELAY(NetworkFaults::delayIncomingLinks),
  KILL(ProcessFaults::killProcess),
  POWER_LOSS(ProcessFaults::cutPower),
  LONG_ABSENCE(ProcessFaults::stopForLong),
  POWER_LOSS_IN_WRITE(ProcessFaults::cutPowerInWrite),
  CLUSTER_POWER_LOSS(ProcessFaults::cutClusterPower),
  ZONE_POWER_LOSS(ZoneFaults::cutZonePower),
  ZONE_ISOLATION(ZoneFaults::isolateZone),
  GRACEFUL_RESTART(ProcessFaults::restartGracefully),
  NEW_LEADER_FAILURE(ProcessFaults::failNextLeader),
  HANDOFF_FAILURE(ProcessFaults::failNodeInHandoff),
  PAUSE(ProcessFaults::pauseProcess),
  LOOP_STALL(ProcessFaults::stallLoop),
  SLOW_NODE(ProcessFaults::slowNode),
  COLD_RESTART(ProcessFaults::restartCold),
  CLOCK_SKEW(ProcessFaults::skewClock),
  CLOCK_STEP(ProcessFaults::stepClocks),
  START_AHEAD(ProcessFaults::restartAhead),
  CLOCK_DRIFT(ProcessFaults::driftClock),
  TIME_LEAP(ProcessFaults::leapTime),
  SLOW_DISK(DiskFaults::slowDisk),
  DISK_STALL(DiskFaults::stallDisk),
  FULL_DISK(DiskFaults::fillDisk),
  FSYNC_ERROR(DiskFaults::failSyncs),
  WIPE(DiskFaults::wipeDisk),
  ROLLBACK(DiskFaults::rollBackDisk),
  RETURN_TO_TOKEN(DiskFaults::moveAndReturn),
  CORRUPTION(DiskFaults::corruptFile),
  STORE_DAMAGE(DiskFaults::damageStore),
  CONFIRM_DISK(OperatorActions::confirmDisk),
  ROLLING_UPGRADE(injector -> injector.upgrade.start()),
  FALSE_CONTINUATION(OperatorActions::continueOnBothSides),
  RESIZE(OperatorActions::resizeCluster),
  RESIZE_ACTION(OperatorActions::steerResize),
  ADD_NODE(OperatorActions::addNode),
  DRAIN_NODE(OperatorActions::drainNode),
  REMOVE_NODE(OperatorActions::removeNode),
  TAKEOVER(TakeoverFaults::replaceVoter);

  private final Consumer<FaultInjector> injection;

  FaultType(Consumer<FaultInjector> injection) {
    this.injection = injection;
  }

  /** Returns the types that a seed can select. A takeover needs a cluster of five nodes. */
  public static FaultType[] getSelectableTypes() {
    return Stream.of(values()).filter(type -> type != TAKEOVER).toArray(FaultType[]::new);
  }

  void inject(FaultInjector injector) {
    injection.accept(injector);
  }
}
