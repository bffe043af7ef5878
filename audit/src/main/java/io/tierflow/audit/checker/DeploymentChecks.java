package io.tierflow.audit.checker;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;

/** Checks that no node or partition uses an older version than one that was acknowledged. */
record DeploymentChecks(CaseHistory history, Report report) {
  void checkDeployments() {
    for (Event attempt : history.getEvents()) {
      if (RejectionChecks.isRejection(attempt)) {
        report.addCheck(Promise.DEPLOYMENT, false, "rejected", attempt);
      } else if (CaseHistory.isAcknowledged(attempt)
          && attempt.getKind() != Kind.DEPLOY_RESOURCES) {
        // Each deployment has new content, so it must get a new version.
        long minVersion =
            findLatestVersion(attempt.getStartMicros())
                + (attempt.getKind() == Kind.DEPLOY ? 1 : 0);
        report.addCheck(
            Promise.DEPLOYMENT,
            attempt.getKey() >= minVersion,
            "expected at least version " + minVersion,
            attempt);
      }
    }
  }

  private long findLatestVersion(long micros) {
    return history.getEvents(Kind.DEPLOY).stream()
        .filter(deployment ->
            CaseHistory.isAcknowledged(deployment) && deployment.getEndMicros() < micros)
        .mapToLong(Event::getKey)
        .max()
        .orElse(0);
  }
}
