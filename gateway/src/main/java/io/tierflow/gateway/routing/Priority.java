package io.tierflow.gateway.routing;

import io.tierflow.protocol.RequestKinds;
import io.tierflow.protocol.schema.RequestOrBuilder;

/** The order in which calls are refused under overload. */
enum Priority {
  SEARCH(0.25),
  CREATION(0.7),
  NORMAL(0.9),
  /** Ends work that the cluster has already accepted. */
  COMPLETION(1.0);

  /** The fraction of each limit that calls of this priority may fill. */
  final double share;

  Priority(double share) {
    this.share = share;
  }

  static Priority getPriority(RequestOrBuilder request) {
    return switch (request.getCommandCase()) {
      case CREATE_INSTANCE -> CREATION;
      case COMPLETE_JOB,
          FAIL_JOB,
          THROW_ERROR,
          UPDATE_JOB,
          RETURN_JOB,
          STORE_POLL_RESULT,
          COMPLETE_USER_TASK ->
          COMPLETION;
      default -> RequestKinds.isSearch(request) ? SEARCH : NORMAL;
    };
  }
}
