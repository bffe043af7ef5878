package io.tierflow.gateway.grpc;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.StreamActivatedJobsRequest;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.tierflow.gateway.api.ClientApi;
import io.tierflow.gateway.api.JobListener;
import io.tierflow.gateway.api.WorkerCall;
import io.tierflow.gateway.core.CallResult;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The listeners of ActivateJobs and StreamActivatedJobs. */
final class JobCalls {
  private JobCalls() {}

  /** A call that holds a worker open in the core. */
  abstract static class WorkerListener<Q, R> extends SingleRequestListener<Q, R>
      implements JobListener {
    @Nullable WorkerCall worker;

    /** The fields that all jobs of this call share. */
    ActivatedJob template = ActivatedJob.getDefaultInstance();

    WorkerListener(ServerCall<Q, R> call) {
      super(call);
    }

    @Override
    public final void onCancel() {
      if (worker != null) {
        worker.close();
      }
    }

    @Override
    public final void onFailure(CallResult failure) {
      GrpcCalls.sendFailure(call, failure);
    }
  }

  static final class PollListener
      extends WorkerListener<ActivateJobsRequest, ActivateJobsResponse> {
    private final ClientApi api;

    PollListener(ClientApi api, ServerCall<ActivateJobsRequest, ActivateJobsResponse> call) {
      super(call);
      this.api = api;
    }

    @Override
    void handleRequest(ActivateJobsRequest request) {
      template = Responses.createJobTemplate(request.getType(), request.getWorker());
      worker = api.pollJobs(request, GrpcCalls.getTimeoutMillis(), this);
    }

    @Override
    public boolean writeJobs(List<LeasedJob> jobs) {
      if (call.isCancelled()) {
        return false;
      }
      ActivateJobsResponse.Builder response = ActivateJobsResponse.newBuilder();
      jobs.forEach(job -> response.addJobs(Responses.describeJob(template, job)));
      if (jobs.isEmpty()) {
        call.close(Status.OK, new Metadata());
      } else {
        GrpcCalls.sendResponse(call, response.build());
      }
      return true;
    }
  }

  static final class StreamListener
      extends WorkerListener<StreamActivatedJobsRequest, ActivatedJob> {
    private final ClientApi api;
    private boolean isPaused;
    private boolean hasSentHeaders;

    StreamListener(ClientApi api, ServerCall<StreamActivatedJobsRequest, ActivatedJob> call) {
      super(call);
      this.api = api;
    }

    @Override
    void handleRequest(StreamActivatedJobsRequest request) {
      template = Responses.createJobTemplate(request.getType(), request.getWorker());
      // Headers wait for the first job, so that a refusal can still be retried transparently.
      worker = api.streamJobs(request, this);
    }

    @Override
    public boolean writeJobs(List<LeasedJob> jobs) {
      // Jobs assigned before a pause are still written. The stream's cap bounds them.
      if (call.isCancelled()) {
        return false;
      }
      if (!hasSentHeaders) {
        hasSentHeaders = true;
        call.sendHeaders(new Metadata());
      }
      jobs.forEach(job -> call.sendMessage(Responses.describeJob(template, job)));
      if (!call.isReady()) {
        setPaused(true);
      }
      return true;
    }

    @Override
    public void onReady() {
      setPaused(false);
    }

    private void setPaused(boolean newIsPaused) {
      if (isPaused != newIsPaused && worker != null) {
        isPaused = newIsPaused;
        worker.setReady(!isPaused);
      }
    }
  }
}
