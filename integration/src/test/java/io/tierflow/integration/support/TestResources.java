package io.tierflow.integration.support;

/** Small forms, decisions and models that link forms. */
public final class TestResources {
  private TestResources() {}

  /** {@code versionTag} also makes the content of a version unique. */
  public static String createForm(String id, String versionTag) {
    return """
    {"id": "%s", "versionTag": "%s", "components": [{"type": "text", "text": "Größe"}]}
    """
        .formatted(id, versionTag);
  }

  /**
   * Returns the graph {@code id}, with the table {@code id-rate} and the decision {@code id}. That
   * gives {@code weight * rate + surcharge}. The rate is 2 up to 10 kg and 1 from 10 kg, so the
   * table fails for exactly 10 kg.
   */
  public static String createDecisions(String id, int surcharge) {
    return """
    <definitions xmlns="https://www.omg.org/spec/DMN/20191111/MODEL/" id="graph-%1$s" name="Prices"
        namespace="test">
      <decision id="%1$s" name="Price">
        <informationRequirement><requiredDecision href="#%1$s-rate"/></informationRequirement>
        <literalExpression><text>weight * rate + %2$d</text></literalExpression>
      </decision>
      <decision id="%1$s-rate" name="Rate">
        <variable name="rate"/>
        <decisionTable>
          <input id="input" label="Weight"><inputExpression><text>weight</text></inputExpression></input>
          <output id="output" name="rate"/>
          <rule id="light">
            <inputEntry><text>&lt;= 10</text></inputEntry><outputEntry><text>2</text></outputEntry>
          </rule>
          <rule id="heavy">
            <inputEntry><text>&gt;= 10</text></inputEntry><outputEntry><text>1</text></outputEntry>
          </rule>
        </decisionTable>
      </decision>
    </definitions>
    """
        .formatted(id, surcharge);
  }

  /** Returns a process whose start event and user task have a form with these attributes. */
  public static String createFormProcess(String id, String formAttributes) {
    return """
    <definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" targetNamespace="test"
        xmlns:zeebe="http://camunda.org/schema/zeebe/1.0">
      <process id="%1$s" isExecutable="true">
        <startEvent id="start">
          <extensionElements><zeebe:formDefinition %2$s/></extensionElements>
        </startEvent>
        <sequenceFlow id="flow" sourceRef="start" targetRef="task"/>
        <userTask id="task">
          <extensionElements><zeebe:userTask/><zeebe:formDefinition %2$s/></extensionElements>
        </userTask>
      </process>
    </definitions>
    """
        .formatted(id, formAttributes);
  }
}
