package io.tierflow.engine.execution.flow;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.json.UnicodeText;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.ErrorType;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.schema.IncidentRecord;
import io.tierflow.engine.schema.JobRecord;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.protocol.event.Incident;
import io.tierflow.protocol.schema.IncidentView;
import org.jspecify.annotations.Nullable;

/** An element has at most one incident, which suspends its step, job or events until resolution. */
public final class Incidents {
  private static final int MAX_MESSAGE_LENGTH = 10_000;

  private final FlowContext execution;

  public Incidents(FlowContext execution) {
    this.execution = execution;
  }

  public @Nullable IncidentRecord findIncident(long incidentKey) {
    WorkflowState state = execution.getState();
    ByteString key = state.startKey(RecordKind.INCIDENT).addLong(incidentKey).build();
    return state.readRecord(key, IncidentRecord.parser());
  }

  /** Returns whether the element's incident belongs to its job. */
  public static boolean hasFailedJob(Element element) {
    return element.getDetails().getJob().getState() == JobRecord.State.FAILED;
  }

  /** Deletes the element's incident and retries what had failed. */
  public void resolveIncident(Element element) {
    deleteIncident(element);
    if (hasFailedJob(element)) {
      execution.getJobs().activateJob(element);
    } else if (!element.getDetails().hasJob()) {
      execution.getInterpreter().scheduleElement(element);
    }
    execution.getEvents().retryFailedEvents(element);
  }

  /** Adds the root instance's key, which the view in a record of format 1 or 2 lacks. */
  public static IncidentView describeIncident(IncidentRecord record) {
    return record.getView().toBuilder()
        .setRootInstanceKey(record.getInstance().getInstanceKey())
        .build();
  }

  public void raiseIncident(Element element, ErrorType type, @Nullable String message) {
    // A job can fail while its element has the incident of a failed event.
    deleteIncident(element);
    long incidentKey = execution.getTransaction().generateKey();
    String text = String.valueOf(message);
    IncidentView.Builder view =
        IncidentView.newBuilder()
            .setIncidentKey(incidentKey)
            .setRootInstanceKey(element.getInstance().getKey())
            .setInstanceKey(element.getProcess().getKey())
            .setDefinition(element.getDefinition().metadata())
            .setElementId(element.getNode().getId())
            .setElementInstanceKey(element.getPublicElement().getKey())
            .setJobKey(hasFailedJob(element) ? element.getKey() : 0)
            .setErrorType(type.name())
            .setErrorMessage(UnicodeText.truncateText(text, MAX_MESSAGE_LENGTH))
            .setCreationTimeMillis(execution.getCalendarMillis());
    IncidentRecord record =
        IncidentRecord.newBuilder()
            .setInstance(element.getInstance().getRef())
            .setView(view)
            .build();
    element.getPublicElement().indexKey();
    element.editDetails().setIncidentKey(incidentKey).setHadIncident(true);
    execution
        .getListedRecords()
        .putRecord(
            element.getInstance(),
            RecordKind.INCIDENT.createKey(incidentKey),
            record.toByteString());
    execution.getEventRecorder().recordIncident(element, Incident.State.ACTIVE);
  }

  void deleteIncident(Element element) {
    long incidentKey = element.getDetails().getIncidentKey();
    if (incidentKey != 0) {
      execution.getEventRecorder().recordIncident(element, Incident.State.RESOLVED);
      execution
          .getListedRecords()
          .deleteRecord(element.getInstance(), RecordKind.INCIDENT.createKey(incidentKey));
      element.editDetails().clearIncidentKey();
      element.getInstance().retireIncidentKey(incidentKey);
    }
  }
}
