package io.tierflow.engine.execution.message;

import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.model.CatchEvent;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.model.NextWaits;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.timer.TimerEntries;
import io.tierflow.engine.hold.HeldInputs;
import io.tierflow.engine.schema.ElementRef;
import io.tierflow.engine.schema.TimerRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.Subscription;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.SubscriberGroup;
import io.tierflow.protocol.Keys;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets a message without a TTL follow the overdue timer of an instance that another key has placed.
 * While the timer runs, it subscribes to an <em>announcement channel</em> for each name and key
 * that its step would wait for with the present variables. If the model does not show them, a
 * <em>trial</em> runs the step in a transaction whose effects are discarded. Those subscribers
 * queue by due time, and their closes are held until the step's own waits are registered. See
 * journal/bugs/message-without-ttl-misses-overdue-timer.md.
 */
public final class AnnouncedWaits {
  private static final int MIN_FEATURE_LEVEL = 5;

  private final MessageContext execution;

  /** The name and correlation key of a wait for a message. */
  public record Wait(String name, String correlationKey) {}

  public AnnouncedWaits(MessageContext execution) {
    this.execution = execution;
  }

  /** Announces the waits behind a timer that has no announcements. */
  void announceWaits(Element owner, TimerRecord timer) {
    if (execution.getTransaction().getFeatureLevel() < MIN_FEATURE_LEVEL) {
      return;
    }
    CatchEvent event = getEvent(owner, timer);
    List<EventDefinition.Message> messages = event.getNextWaits().newMessages();
    boolean continuesTrial = needsTrial(owner, timer) && !tryRequestTrial(owner, timer);
    if (continuesTrial || !messages.isEmpty()) {
      Set<Wait> waits = new LinkedHashSet<>(2);
      if (!tryAddWaits(owner, event, messages, waits)) {
        tryRequestTrial(owner, timer);
      }
      if (continuesTrial) {
        // The trial of the timer whose step has started this one has fired both.
        execution
            .getSubscriptions()
            .listDetachedAnnouncements(owner.getInstance())
            .forEach(announcement -> waits.add(getWait(announcement)));
      }
      openAnnouncements(owner, timer, waits);
    }
  }

  /** Repeats the announcements that a variable or a migration has outdated, if it returns true. */
  public boolean tryUpdateAnnouncements() {
    boolean isUpdated = false;
    for (int index = 0; index < execution.getState().getLoadedInstanceCount(); index++) {
      Instance instance = execution.getState().getLoadedInstance(index);
      if (instance.getAttributes().getHasOutdatedAnnouncements()
          && !execution.getInterpreter().hasDeferredSteps(instance)) {
        instance.editAttributes().clearHasOutdatedAnnouncements();
        updateAnnouncements(instance);
        isUpdated = true;
      }
      Set<Long> scopeKeys = instance.takeChangedScopeKeys();
      if (!scopeKeys.isEmpty() && instance.getElementCount() > 0) {
        repeatTrials(instance, scopeKeys);
      }
    }
    return isUpdated;
  }

  /** A trial depends on all variables and tokens of the scopes around its timer. */
  private void repeatTrials(Instance instance, Set<Long> changedScopeKeys) {
    boolean hasTrialTimer = false;
    for (Element owner : listTimerOwners(instance)) {
      for (TimerRecord timer : owner.getDetails().getTimersList()) {
        if (needsTrial(owner, timer)) {
          hasTrialTimer = true;
          if (dependsOnAnyScope(owner, timer, changedScopeKeys)) {
            tryRequestTrial(owner, timer);
          }
        }
      }
    }
    if (!hasTrialTimer && instance.areAllElementsLoaded()) {
      instance.editAttributes().clearMayHaveTrialTimer();
    }
  }

  /**
   * While a multi-instance has several items, neither its body nor a calling process counts for
   * their timers. The end of each item would otherwise repeat the trials of all.
   */
  private static boolean dependsOnAnyScope(Element owner, TimerRecord timer, Set<Long> scopeKeys) {
    NextWaits next = getEvent(owner, timer).getNextWaits();
    // The model's search stops at a call or a compensation, which can end at once.
    boolean mayEndProcess = next.mayEndProcess() || next.isComputed();
    boolean hasSiblingItem = false;
    for (Element scope = owner; ; scope = scope.getParent()) {
      boolean isBody = scope.getNode() instanceof MultiInstanceBody;
      boolean isAboveOwner = scope.getKey() != owner.getKey();
      hasSiblingItem |= isBody && isAboveOwner && scope.listLiveChildren(2).size() > 1;
      boolean isInCaller = scope.getProcess().getKey() != owner.getProcess().getKey();
      if (isInCaller && (hasSiblingItem || !mayEndProcess)) {
        return false;
      }
      if (scopeKeys.contains(scope.getKey()) && (!isBody || (isAboveOwner && !hasSiblingItem))) {
        return true;
      }
      if (scope.isRoot()) {
        return false;
      }
    }
  }

  private static List<Element> listTimerOwners(Instance instance) {
    instance.loadSearchableElements();
    // The filter can load further elements.
    return List.copyOf(instance.getLoadedElements()).stream()
        .filter(owner -> owner.mayHaveDueTimer(Long.MAX_VALUE) && owner.isLive())
        .toList();
  }

  private void updateAnnouncements(Instance instance) {
    if (instance.getElementCount() == 0) {
      return;
    }
    for (Element owner : listTimerOwners(instance)) {
      for (TimerRecord timer : owner.getDetails().getTimersList()) {
        CatchEvent event = getEvent(owner, timer);
        Set<Wait> waits = new LinkedHashSet<>(2);
        if (needsTrial(owner, timer)
            || !tryAddWaits(owner, event, event.getNextWaits().messages(), waits)) {
          tryRequestTrial(owner, timer);
        } else {
          setAnnouncements(owner, timer, waits);
        }
      }
    }
  }

  /**
   * Runs the step of a timer ahead of its time, with the timers that follow at once, and returns
   * the waits that it begins. The caller must discard the effects.
   */
  public Set<Wait> runTrial(ElementRef ownerRef, int eventIndex) {
    Set<Wait> waits = new LinkedHashSet<>();
    Element owner = execution.getState().findElement(ownerRef);
    TimerRecord timer = owner == null || !owner.isLive() ? null : findTimer(owner, eventIndex);
    if (owner == null || timer == null) {
      return waits;
    }
    Instance instance = owner.getInstance();
    execution.getState().getBudget().beginTrial();
    long firstKey = execution.getTransaction().generateKey();
    TimerEntries entries = new TimerEntries(execution, instance);
    execution.getEvents().triggerTimerEarly(owner, getEvent(owner, timer));
    do {
      execution.runUntilIdle();
    } while (execution.getState().getBudget().allowsStep()
        && entries.tryFireEarlierTimer(TimerEntries.createId(owner.getKey(), timer)));
    for (Subscription subscription : instance.getLoadedSubscriptions()) {
      if (subscription.getKey() > firstKey && subscription.isForMessages()) {
        waits.add(new Wait(subscription.getName(), subscription.getCorrelationKey()));
      }
    }
    return waits;
  }

  /** Announces {@code trialWaits} and the model's waits, except those that the owner has. */
  public void replaceAnnouncements(Element owner, int eventIndex, Set<Wait> trialWaits) {
    TimerRecord timer = findTimer(owner, eventIndex);
    if (timer == null) {
      return;
    }
    if (trySetPendingTrial(owner, eventIndex, false)) {
      owner.getInstance().editAttributes().setMayHaveTrialTimer(true);
    }
    CatchEvent event = getEvent(owner, timer);
    Set<Wait> waits = new LinkedHashSet<>(2);
    tryAddWaits(owner, event, event.getNextWaits().messages(), waits);
    trialWaits.forEach(wait -> addWait(owner, wait, waits));
    setAnnouncements(owner, timer, waits);
  }

  private void setAnnouncements(Element owner, TimerRecord timer, Set<Wait> waits) {
    Set<Wait> announcedWaits = new HashSet<>();
    for (long key : owner.listSubscriptionKeys()) {
      Subscription subscription = requireNonNull(owner.getInstance().findSubscription(key));
      if (subscription.getEventIndex() == timer.getEventIndex()) {
        announcedWaits.add(getWait(subscription));
      } else {
        waits.remove(new Wait(subscription.getName(), subscription.getCorrelationKey()));
      }
    }
    if (!waits.equals(announcedWaits)) {
      execution.getSubscriptions().detachSubscriptions(owner, getEvent(owner, timer)::equals);
      openAnnouncements(owner, timer, waits);
    }
  }

  private static Wait getWait(Subscription announcement) {
    return new Wait(
        announcement.getName().substring(Channel.ANNOUNCEMENT_PREFIX.length()),
        announcement.getCorrelationKey());
  }

  private static boolean needsTrial(Element owner, TimerRecord timer) {
    NextWaits next = getEvent(owner, timer).getNextWaits();
    return next.isComputed() || (next.mayEndProcess() && !owner.getProcess().isRoot());
  }

  /** Returns false if the timer would fire before its trial. */
  private boolean tryRequestTrial(Element owner, TimerRecord timer) {
    boolean isLater = timer.getDueMillis() > execution.getTimeMillis() + 1;
    if (isLater) {
      execution.getSubscriptions().requestTrial(owner, timer.getEventIndex());
    }
    return isLater;
  }

  private void openAnnouncements(Element owner, TimerRecord timer, Set<Wait> waits) {
    long dueMillis = timer.getDueMillis() - timer.getStartDelayMillis();
    for (Wait wait : waits) {
      execution.getSubscriptions().openAnnouncement(owner, getEvent(owner, timer), wait, dueMillis);
    }
  }

  /** Returns false if the limits of a step have ended the evaluation, so that a trial is needed. */
  private boolean tryAddWaits(
      Element owner,
      CatchEvent timerEvent,
      List<EventDefinition.Message> messages,
      Set<Wait> waits) {
    return messages.isEmpty()
        || execution
            .getState()
            .getBudget()
            .tryEvaluateAhead(() -> addWaits(owner, timerEvent, messages, waits));
  }

  private void addWaits(
      Element owner,
      CatchEvent timerEvent,
      List<EventDefinition.Message> messages,
      Set<Wait> waits) {
    Element scope = timerEvent instanceof StartEvent ? owner : owner.getParent();
    VariableLookup variables = scope.getVisibleVariables();
    long nowMillis = execution.getCalendarMillis();
    for (EventDefinition.Message message : messages) {
      try {
        String key =
            requireNonNull(message.correlationKey()).evaluateCorrelationKey(variables, nowMillis);
        String name = message.name().evaluateString(variables, nowMillis);
        addWait(
            owner,
            new Wait(
                StepFailure.checkName("message name", name),
                StepFailure.checkName("correlation key", key)),
            waits);
      } catch (EvaluationException | StepFailure _) {
        // The step may set the variable, and otherwise raises the incident itself.
      }
    }
  }

  /** Omits the instance's placement key, whose slot sees the timer itself. */
  private static void addWait(Element owner, Wait wait, Set<Wait> waits) {
    String key = wait.correlationKey();
    if (!key.isEmpty() && !key.equals(owner.getInstance().getPlacementKey())) {
      waits.add(wait);
    }
  }

  /** Returns false if the timer has ended, or has that state already. */
  static boolean trySetPendingTrial(Element owner, int eventIndex, boolean isPending) {
    TimerRecord timer = findTimer(owner, eventIndex);
    if (timer == null || timer.getHasPendingTrial() == isPending) {
      return false;
    }
    int index = owner.getDetails().getTimersList().indexOf(timer);
    owner.editDetails().setTimers(index, timer.toBuilder().setHasPendingTrial(isPending));
    return true;
  }

  public static @Nullable TimerRecord findTimer(Element owner, int eventIndex) {
    return owner.getDetails().getTimersList().stream()
        .filter(timer -> timer.getEventIndex() == eventIndex)
        .findFirst()
        .orElse(null);
  }

  private static CatchEvent getEvent(Element owner, TimerRecord timer) {
    return (CatchEvent) owner.getDefinition().getNode(timer.getEventIndex());
  }

  /** Returns the key under which publications wait for the announcement channel's first timer. */
  public static long getHoldKey(int slot, Channel channel) {
    int hash =
        31 * channel.getName().hashCode() + channel.getMailbox().getCorrelationKey().hashCode();
    // No instance has such a counter.
    long halfCount = Keys.FIRST_COUNTER / 2;
    return Keys.createKey(slot, halfCount + Math.floorMod(hash, halfCount));
  }

  /** Returns the due time of the announcement channel's first timer, or the maximum value. */
  public static long getFirstDueMillis(Channel channel) {
    SubscriberGroup group = channel.getGroup("");
    return group.getFirstSubscriberKey() == 0
        ? Long.MAX_VALUE
        : channel.getSubscriber(group.getFirstSubscriberKey()).getWaitStartMillis();
  }

  static void onRemoved(MessageContext execution, Channel channel) {
    if (Channel.isAnnouncement(channel.getName())) {
      HeldInputs inputs = execution.getServices().holds().getInputs();
      long holdKey = getHoldKey(execution.getTransaction().getSlot(), channel);
      execution.getTransaction().runAfterSuccess(() -> inputs.resumeInputs(holdKey));
    }
  }
}
