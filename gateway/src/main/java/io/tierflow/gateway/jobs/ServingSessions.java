package io.tierflow.gateway.jobs;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The active sessions whose partitions serve, and their credits. They are kept between flushes,
 * because most flushes follow a mere change of a worker's capacity.
 */
final class ServingSessions {
  private final List<JobSession> serving = new ArrayList<>();
  private final Map<Subscription, List<JobSession.Credit>> creditsBySubscription = new HashMap<>();
  private long nextReviewNanos;

  void requestReview() {
    nextReviewNanos = 0;
  }

  /** Returns whether any session has started a new registration. */
  boolean reviewIfDue(
      Collection<JobSession> sessions, Consumer<JobSession> updateActivity, long nowNanos) {
    if (nowNanos < nextReviewNanos) {
      return false;
    }
    serving.clear();
    creditsBySubscription.clear();
    nextReviewNanos = Long.MAX_VALUE;
    boolean hasRenewed = false;
    for (JobSession session : sessions) {
      updateActivity.accept(session);
      if (session.isActive && session.isServing()) {
        serving.add(session);
        hasRenewed |= session.renewRegistration(nowNanos);
        nextReviewNanos = Math.min(nextReviewNanos, session.getEarliestExpiryNanos());
      }
    }
    return hasRenewed;
  }

  List<JobSession.Credit> getCredits(Subscription subscription) {
    return creditsBySubscription.computeIfAbsent(
        subscription, _ -> serving.stream().map(each -> each.getCredit(subscription)).toList());
  }

  void sendDemands(Collection<Subscription> subscriptions, long sequence, long nowNanos) {
    for (JobSession session : serving) {
      session.sendDemand(subscriptions, sequence, serving.size(), nowNanos);
    }
  }
}
