package io.tierflow.gateway.rest;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsRequest;
import io.tierflow.gateway.api.JobListener;
import io.tierflow.gateway.api.WorkerCall;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.http.HttpCall;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.List;

/** Answers one call of /jobs/activation. */
record RestPollListener(HttpCall call, ActivateJobsRequest request) implements JobListener {
  @Override
  public void writeJobs(List<LeasedJob> jobs, WorkerCall worker) {
    if (!call.isConnected()) {
      worker.returnJobs(jobs);
      return;
    }
    worker.reportBuffered(jobs, false);
    call.setWriteListener(isWritten -> {
      worker.reportFlushed();
      // No client uses a response that is shorter than its Content-Length.
      if (!isWritten) {
        worker.returnJobs(jobs);
      }
    });
    call.respond(HttpReply.createJson(RestViews.describeJobs(request, jobs)));
  }

  @Override
  public void onFailure(CallResult failure) {
    RestCalls.sendFailure(call, failure);
  }

  @Override
  public void retireConnection() {
    call.disableKeepAlive();
  }

  @Override
  public void resetConnection() {
    call.resetConnection();
  }
}
