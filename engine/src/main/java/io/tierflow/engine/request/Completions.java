package io.tierflow.engine.request;

import com.google.protobuf.ByteString;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.RequestRecords;
import io.tierflow.engine.schema.CompletionRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.protocol.schema.Request;

/**
 * The request records of job completions, which are kept in the job's instance while it has space
 * and runs. The completion writes that record anyway.
 */
final class Completions {
  private static final int MAX_INLINE_COUNT = 12;

  private final FlowContext execution;
  private final Request request;
  private final long jobKey;
  private final ByteString requestId;

  Completions(FlowContext execution, Request request) {
    this.execution = execution;
    this.request = request;
    this.jobKey = request.getCompleteJob().getJobKey();
    this.requestId = RequestRecords.encodeId(request.getRequestId());
  }

  /**
   * Returns whether no earlier attempt can have left a record: a success would have ended the job,
   * and only an incident causes a rejection that does not last.
   */
  boolean isCertainlyUnrecorded() {
    Element job = execution.getJobs().findJob(jobKey);
    return job != null && !job.getDetails().getHadIncident();
  }

  boolean isRecordedInInstance() {
    Instance instance = execution.getState().findInstanceOfKey(jobKey);
    return instance != null
        && instance.getCompletions().stream()
            .anyMatch(completion -> completion.getRequestId().equals(requestId));
  }

  /** Records a success. Returns false if a retry could not find it there, or there is no space. */
  boolean recordInInstance() {
    Instance instance = execution.getState().findInstanceOfKey(jobKey);
    if (instance == null
        || !instance.isInKeyBlock(jobKey)
        || instance.getCompletions().size() >= MAX_INLINE_COUNT) {
      return false;
    }
    instance
        .getCompletions()
        .add(
            CompletionRecord.newBuilder()
                .setRequestId(requestId)
                .setExpiryMillis(RequestRecords.getExpiryMillis(request))
                .build());
    return true;
  }
}
