package io.tierflow.engine.execution;

import static java.util.Objects.requireNonNull;

import io.tierflow.engine.schema.HeldClose;
import io.tierflow.engine.schema.InstanceAttributes;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.schema.SubscriptionAddress;
import io.tierflow.engine.schema.Succession;
import io.tierflow.engine.state.Channel;
import io.tierflow.engine.state.Instance;
import io.tierflow.engine.state.Mailbox;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an instance whose end releases a start lock unsettled, until the successor that a buffered
 * message starts has settled, or none can start. Both are in the lock's slot. A successor that ends
 * unsettled passes its predecessor on, so a chain of any length keeps one ended instance.
 */
final class Successions {
  private final Execution execution;

  Successions(Execution execution) {
    this.execution = execution;
  }

  /** Must follow the release of the start lock that {@code instance} held. */
  void onLockReleased(Instance instance, String processId) {
    InstanceAttributes.Builder attributes = instance.getAttributes();
    if (attributes.hasPredecessor()) {
      takePredecessor(instance).getSuccessionBuilder().clearHasSuccessor();
      return;
    }
    Succession succession =
        Succession.newBuilder()
            .setCorrelationKey(instance.getPlacementKey())
            .setProcessId(processId)
            .build();
    if (!listStartChannels(succession).isEmpty()) {
      attributes.setSuccession(succession);
    }
  }

  /** Links {@code successor} to the ended instance, if any, that waits for this start. */
  void onInstanceStarted(Instance successor, Channel channel, String processId) {
    loadPredecessors(channel);
    Instance predecessor =
        findLoadedInstance(attributes ->
            lacksSuccessor(attributes)
                && attributes.getSuccession().getProcessId().equals(processId)
                && attributes
                    .getSuccession()
                    .getCorrelationKey()
                    .equals(successor.getPlacementKey()));
    if (predecessor != null) {
      predecessor.getAttributes().getSuccessionBuilder().setHasSuccessor(true);
      successor.getAttributes().setPredecessor(predecessor.getRef());
    }
  }

  /** Lets {@link #advanceNext} see the instances that waited for the channel's matching task. */
  void resumePredecessors(Channel channel) {
    loadPredecessors(channel);
    channel.getAttributes().clearPredecessors();
  }

  /** Ends the successions whose successors have settled. */
  void releasePredecessors() {
    Instance successor;
    while ((successor = findSettledSuccessor()) != null) {
      takePredecessor(successor).clearSuccession();
    }
  }

  /** Must follow all matching. Returns false if no succession without a successor can advance. */
  boolean advanceNext() {
    for (Instance instance : execution.getState().getLoadedInstances()) {
      if (lacksSuccessor(instance.getAttributes()) && tryAdvance(instance)) {
        return true;
      }
    }
    return false;
  }

  private boolean tryAdvance(Instance instance) {
    InstanceAttributes.Builder attributes = instance.getAttributes();
    List<Channel> channels = listStartChannels(attributes.getSuccession());
    boolean isMatchScheduled = false;
    for (Channel channel : channels) {
      if (channel.getAttributes().getMatchScheduled()) {
        isMatchScheduled = true;
        if (!channel.getAttributes().getPredecessorsList().contains(instance.getRef())) {
          channel.getAttributes().addPredecessors(instance.getRef());
        }
      }
    }
    if (isMatchScheduled) {
      return false;
    }
    // The instance's own subscriber blocks a start. An earlier close may answer a live message.
    for (HeldClose close : attributes.getHeldClosesList().reversed()) {
      if (channels.stream().anyMatch(channel -> isSubscribed(close.getSubscription(), channel))) {
        execution.getSettlement().releaseClose(instance, close);
        return true;
      }
    }
    attributes.clearSuccession();
    return true;
  }

  /** Returns the channels that may hold a message which can start the successor. */
  private List<Channel> listStartChannels(Succession succession) {
    String processId = succession.getProcessId();
    Mailbox mailbox = execution.getState().getMailbox(succession.getCorrelationKey());
    return mailbox.isStartLocked(processId)
        ? List.of()
        : execution
            .getState()
            .getDefinitions()
            .readLatest(processId)
            .getStartMessageNamesList()
            .stream()
            .map(mailbox::getChannel)
            .filter(channel -> channel.getGroup(processId).getStartPosition() != 0)
            .toList();
  }

  private void loadPredecessors(Channel channel) {
    channel.getAttributes().getPredecessorsList().forEach(execution.getState()::findInstance);
  }

  private InstanceAttributes.Builder takePredecessor(Instance successor) {
    InstanceRef predecessor = successor.getAttributes().getPredecessor();
    successor.getAttributes().clearPredecessor();
    return requireNonNull(execution.getState().findInstance(predecessor)).getAttributes();
  }

  private @Nullable Instance findSettledSuccessor() {
    for (Instance instance : execution.getState().getLoadedInstances()) {
      if (instance.getAttributes().hasPredecessor()
          && execution.getSettlement().isSettled(instance)) {
        return instance;
      }
    }
    return null;
  }

  private @Nullable Instance findLoadedInstance(Predicate<InstanceAttributes.Builder> filter) {
    for (Instance instance : execution.getState().getLoadedInstances()) {
      if (filter.test(instance.getAttributes())) {
        return instance;
      }
    }
    return null;
  }

  private static boolean lacksSuccessor(InstanceAttributes.Builder attributes) {
    return attributes.hasSuccession() && !attributes.getSuccession().getHasSuccessor();
  }

  private static boolean isSubscribed(SubscriptionAddress address, Channel channel) {
    return address.getName().equals(channel.getName())
        && address.getCorrelationKey().equals(channel.getMailbox().getCorrelationKey());
  }
}
