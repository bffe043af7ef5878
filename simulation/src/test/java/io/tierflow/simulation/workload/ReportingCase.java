package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.protocol.schema.LeasedJob;
import org.jspecify.annotations.Nullable;

/** A case with one instance, which hands its final variables to a job of type "report". */
abstract class ReportingCase extends WorkloadCase {
  long instanceKey;
  private long reportJobKey;
  private @Nullable JsonNode report;

  ReportingCase(Workload workload, String id) {
    super(workload, id);
  }

  abstract void verifyReport(JsonNode variables);

  void setInstanceKey(long key) {
    require(
        instanceKey == 0 || instanceKey == key,
        "a creation applies at most once",
        () -> "instances " + instanceKey + " and " + key);
    instanceKey = key;
    workload.registerInstanceKey(key, id);
  }

  @Override
  void onJob(LeasedJob job, JsonNode variables) {
    setInstanceKey(job.getInstanceKey());
    require(!job.getElementId().equals("expired"), "no timer fires early", () -> job);
    if (job.getElementId().equals("report")) {
      long jobKey = job.getLease().getJobKey();
      require(reportJobKey == 0 || reportJobKey == jobKey, "an element runs once", () -> job);
      reportJobKey = jobKey;
      report = variables;
    }
  }

  void finishAfterEnd() {
    setStep("end of instance " + instanceKey);
    waitForEnd(
        instanceKey,
        () -> {
          require(report != null, "an acknowledged instance is not lost", () -> instanceKey);
          setStep(null);
        });
  }

  @Override
  void verifyResult() {
    if (report != null) {
      verifyReport(report);
    }
  }
}
