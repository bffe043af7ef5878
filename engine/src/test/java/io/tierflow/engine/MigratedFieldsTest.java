package io.tierflow.engine;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.UserTaskView;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A new stored field of an element fails this test until its migration has been decided. */
class MigratedFieldsTest {
  /** By message: the fields that depend on the model, and that the package repair translates. */
  private static final Map<String, String> TRANSLATED =
      Map.ofEntries(
          entry(
              "ElementDetails",
              """
              timers job join_tokens compensations start_event_index deadlocked_joins failed_events
              repetitions task_transition message_process_id result_names loop incident_key user_task
              join_diversions
              """),
          entry("TimerRecord", "event_index cycle has_pending_trial"),
          entry("JobRecord", "headers_json"),
          entry("IndexCount", "index"),
          entry("DeadlockedJoin", "gateway_index"),
          entry("JoinDiversion", "gateway_index millis"),
          entry("FailedEvent", "event_index timer"),
          entry("TaskTransition", "properties"),
          entry("ResultNames", "names"),
          entry("UserTaskView", "definition element_id properties ignores_form_link"),
          entry("UserTaskProperties", "name process_name"),
          entry("IncidentView", "definition element_id"));

  /** The fields that hold in any model: what has happened, keys, and what a job or task keeps. */
  private static final Map<String, String> KEPT =
      Map.ofEntries(
          entry(
              "ElementDetails",
              """
              start_time_millis start_variables interrupted loop_index passed_digests had_incident
              snapshot_key in_step_queue_page unapplied_result has_many_cold_variables
              volatile_variable_bytes volatile_idle_count repetition_run_key legacy_min_end_millis
              legacy_min_start_millis legacy_join_arrivals listener_variables records_all_completions
              values_before_end_listeners has_displaced_tokens merged_result
              token_millis latest_completion_millis has_loop_token
              """),
          entry(
              "TimerRecord",
              """
              due_millis fired_count calendar_offset_millis wait_millis has_dates overdue_millis
              legacy_is_started_late start_delay_millis unverified_downtime_millis
              token_delay_millis
              """),
          entry(
              "JobRecord",
              """
              state type retries sequence deadline_millis waiting_since_millis duration_millis
              unverified_downtime_millis worker last_change listener
              """),
          entry(
              "LoopRecord",
              "item_count started_count completed_count output_bytes stopped terminated_count"),
          entry("IndexCount", "count first_millis"),
          entry("DeadlockedJoin", "owner_key"),
          entry("FailedEvent", "variables is_subscription"),
          entry(
              "TaskTransition",
              """
              event action variables is_local denial_reason pending_key has_idempotency_key
              has_initial_assignee
              """),
          entry(
              "UserTaskView",
              """
              user_task_key instance_key element_instance_key creation_time_millis root_instance_key
              tags deployment_sequence form_key transition
              """),
          entry(
              "UserTaskProperties",
              """
              assignee candidate_groups candidate_users due_millis follow_up_millis priority
              external_form_reference custom_headers
              """),
          entry(
              "IncidentView",
              """
              incident_key instance_key element_instance_key job_key error_type error_message
              creation_time_millis root_instance_key
              """));

  /** A migration clears or replaces these as a whole. */
  private static final Set<String> REPLACED = Set.of("Repetition", "ProcessDefinition");

  @Test
  void eachStoredFieldIsTranslatedOrKept() {
    Stream.of(
            ElementDetails.getDescriptor(),
            UserTaskView.getDescriptor(),
            IncidentView.getDescriptor())
        .forEach(MigratedFieldsTest::checkFields);
  }

  private static void checkFields(Descriptor message) {
    List<String> translated = splitNames(TRANSLATED, message);
    assertThat(message.getFields())
        .map(FieldDescriptor::getName)
        .as(
            "The fields of %s. Handle a new one in ElementMigration, and list it here",
            message.getName())
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(translated.stream(), splitNames(KEPT, message).stream()).toList());
    for (FieldDescriptor field : message.getFields()) {
      if (translated.contains(field.getName())
          && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
          && !REPLACED.contains(field.getMessageType().getName())) {
        checkFields(field.getMessageType());
      }
    }
  }

  private static List<String> splitNames(Map<String, String> namesByMessage, Descriptor message) {
    return Arrays.stream(namesByMessage.getOrDefault(message.getName(), "").split("\\s+"))
        .filter(name -> !name.isEmpty())
        .toList();
  }
}
