package io.tierflow.protocol;

import io.tierflow.protocol.schema.RequestOrBuilder;

/** Properties of commands on which gateways and partitions must agree. */
public final class RequestKinds {
  private RequestKinds() {}

  /** Returns whether the command reads the stored result of a poll without submitting one. */
  public static boolean isPollLookup(RequestOrBuilder request) {
    return request.hasStorePollResult() && !request.getStorePollResult().hasResult();
  }

  /** Returns whether the command may scan an index, which is slow and has the lowest priority. */
  public static boolean isSearch(RequestOrBuilder request) {
    return switch (request.getCommandCase()) {
      case FIND_INSTANCES, LIST_INCIDENTS, LIST_USER_TASKS, LIST_MESSAGES -> true;
      default -> false;
    };
  }
}
