package io.tierflow.gateway.grpc;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.StreamActivatedJobsRequest;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.tierflow.gateway.api.CallOptions;
import io.tierflow.gateway.api.ClientApi;
import io.tierflow.gateway.api.JobListener;
import io.tierflow.gateway.api.WorkerCall;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.connections.ClientConnection;
import io.tierflow.protocol.Limits;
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

    private final ClientConnection connection;
    private boolean isUnrecoverableStream;

    WorkerListener(ServerCall<Q, R> call) {
      super(call);
      connection = this.call.getConnection();
    }

    final void setUnrecoverableStream(boolean isUnrecoverable) {
      if (isUnrecoverable != isUnrecoverableStream) {
        isUnrecoverableStream = isUnrecoverable;
        connection.countUnrecoverableStreams(isUnrecoverable ? 1 : -1);
      }
    }

    @Override
    public final void onCancel() {
      setUnrecoverableStream(false);
      if (worker != null) {
        worker.close();
      }
    }

    @Override
    public final void onComplete() {
      setUnrecoverableStream(false);
      if (worker != null) {
        worker.reportFlushed();
      }
    }

    @Override
    public final void onFailure(CallResult failure) {
      GrpcCalls.sendFailure(call, failure);
    }

    @Override
    public final void retireConnection() {
      // A stream retires its connection only when it ends.
      setUnrecoverableStream(false);
      connection.closeGracefully();
    }

    final boolean canRetireConnection() {
      return !connection.hasUnrecoverableStream();
    }

    @Override
    public final void resetConnection() {
      connection.closeChannel();
    }
  }

  static final class PollListener
      extends WorkerListener<ActivateJobsRequest, ActivateJobsResponse> {
    private final ClientApi api;
    private final boolean isNodeClient;
    private volatile boolean mayStartNodeWorker;

    PollListener(ClientApi api, ServerCall<ActivateJobsRequest, ActivateJobsResponse> call) {
      super(call);
      this.api = api;
      isNodeClient = GrpcCalls.isNodeClient(this.call);
    }

    /**
     * The Node.js SDK fails to start a streaming worker whose first poll fails, and it has no
     * deadline for that poll. The poll therefore waits for the leaders as a command does.
     */
    @Override
    public long getFinalCheckMillis(long timeoutMillis) {
      return mayStartNodeWorker
          ? Limits.MAX_RETRY_MILLIS
          : super.getFinalCheckMillis(timeoutMillis);
    }

    @Override
    public boolean canReconnect() {
      return !mayStartNodeWorker && canRetireConnection();
    }

    @Override
    void handleRequest(ActivateJobsRequest request) {
      template = Responses.createJobTemplate(request.getType(), request.getWorker());
      mayStartNodeWorker = isNodeClient && request.getRequestTimeout() < 0;
      CallOptions options = GrpcCalls.getOptions(call);
      worker = api.pollJobs(request, options.timeoutMillis(), options, this);
    }

    @Override
    public void writeJobs(List<LeasedJob> jobs, WorkerCall source) {
      if (call.isCancelled()) {
        source.returnJobs(jobs);
        return;
      }
      ActivateJobsResponse.Builder response = ActivateJobsResponse.newBuilder();
      jobs.forEach(job -> response.addJobs(Responses.describeJob(template, job)));
      if (jobs.isEmpty()) {
        call.close(Status.OK);
      } else {
        GrpcCalls.sendResponse(call, response.build());
        source.reportBuffered(jobs, false);
      }
    }
  }

  static final class StreamListener
      extends WorkerListener<StreamActivatedJobsRequest, ActivatedJob> {
    private final ClientApi api;

    private final boolean canReconnect;

    StreamListener(ClientApi api, ServerCall<StreamActivatedJobsRequest, ActivatedJob> call) {
      super(call);
      this.api = api;
      // The Node.js SDK only logs the end of a stream.
      canReconnect = !GrpcCalls.isNodeClient(this.call);
    }

    @Override
    public boolean canReconnect() {
      return canReconnect;
    }

    @Override
    void handleRequest(StreamActivatedJobsRequest request) {
      template = Responses.createJobTemplate(request.getType(), request.getWorker());
      setUnrecoverableStream(!canReconnect);
      // Headers wait for the first job, so that a refusal can still be retried transparently.
      WorkerCall stream = api.streamJobs(request, this);
      worker = stream;
      if (!canReconnect) {
        // The worker's next poll or result has a new token, which resumes the stream.
        call.setTokenListener(isValid -> stream.setSuspended(!isValid));
      }
    }

    @Override
    public void writeJobs(List<LeasedJob> jobs, WorkerCall source) {
      // Jobs assigned before a pause are still written. The stream's window bounds them.
      if (call.isCancelled()) {
        source.returnJobs(jobs);
        return;
      }
      jobs.forEach(job -> call.sendMessage(Responses.describeJob(template, job)));
      if (!call.isReady()) {
        source.reportBuffered(jobs, true);
      }
    }

    @Override
    public void onReady() {
      if (worker != null && call.isReady()) {
        worker.reportFlushed();
      }
    }
  }
}
