package io.tierflow.integration.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.api.response.ActivatedJob;
import io.camunda.client.api.search.response.ProcessInstance;
import io.camunda.client.api.search.response.UserTask;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.integration.support.ClusterTest;
import java.time.OffsetDateTime;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The unmodified Java client reads the modelled value from each field of a REST response. */
class ResponseFieldsTest extends ClusterTest {
  private static final String DUE_DATE = "2035-01-01T00:30:00+01:00";

  @Test
  void userTaskAndItsInstanceHaveTheirModelledProperties() {
    deployModel(
        Bpmn.createExecutableProcess(processId)
            .name("Customs")
            .versionTag("v7")
            .startEvent()
            .userTask("review")
            .name("Review")
            .zeebeUserTask()
            .zeebeAssigneeExpression("owner")
            .zeebeCandidateGroups("customs, audit")
            .zeebeCandidateUsersExpression("[owner]")
            .zeebeDueDate(DUE_DATE + "[Europe/Berlin]")
            .zeebeFollowUpDateExpression("date and time(due) - duration(\"P1D\")")
            .zeebeTaskPriority("90")
            .zeebeExternalFormReference("form")
            .zeebeTaskHeader("desk", "7")
            .done());
    long key = createInstance("{'owner':'agent-1','due':'" + DUE_DATE + "'}");

    UserTask task =
        client
            .newUserTaskSearchRequest()
            .filter(filter -> filter.processInstanceKey(key))
            .execute()
            .singleItem();
    ProcessInstance instance = client.newProcessInstanceGetRequest(key).execute();

    assertThat(task.getName()).isEqualTo("Review");
    assertThat(task.getProcessName()).isEqualTo("Customs");
    assertThat(task.getAssignee()).isEqualTo("agent-1");
    assertThat(task.getCandidateGroups()).containsExactly("customs", "audit");
    assertThat(task.getCandidateUsers()).containsExactly("agent-1");
    assertThat(task.getDueDate()).isAtSameInstantAs(OffsetDateTime.parse(DUE_DATE));
    assertThat(task.getFollowUpDate())
        .isAtSameInstantAs(OffsetDateTime.parse(DUE_DATE).minusDays(1));
    assertThat(task.getPriority()).isEqualTo(90);
    assertThat(task.getExternalFormReference()).isEqualTo("form");
    assertThat(task.getCustomHeaders()).isEqualTo(Map.of("desk", "7"));
    assertThat(instance.getProcessDefinitionName()).isEqualTo("Customs");
    assertThat(instance.getProcessDefinitionVersionTag()).isEqualTo("v7");
  }

  @Test
  void jobOfACalledProcessNamesTheRootInstance() {
    deployModel(
        Bpmn.createExecutableProcess(qualifyName("child"))
            .startEvent()
            .serviceTask("work", setJobType("work"))
            .done());
    deployModel(startModel().callActivity("call").zeebeProcessId(qualifyName("child")).done());
    long key = createInstance("{}");

    ActivatedJob job =
        client
            .newActivateJobsCommand()
            .useRest()
            .jobType(qualifyName("work"))
            .maxJobsToActivate(1)
            .execute()
            .getJobs()
            .getFirst();

    assertThat(job.getRootProcessInstanceKey())
        .isEqualTo(key)
        .isNotEqualTo(job.getProcessInstanceKey());
  }
}
