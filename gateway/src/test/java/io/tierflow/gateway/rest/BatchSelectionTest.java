package io.tierflow.gateway.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tierflow.gateway.validation.BatchRequests;
import io.tierflow.gateway.validation.InvalidRequestException;
import io.tierflow.protocol.BatchFilterLevels;
import io.tierflow.protocol.schema.BatchDefinition;
import io.tierflow.protocol.schema.InstanceFilter;
import io.tierflow.runtime.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No part of a request that limits the instances of a batch may be dropped. */
class BatchSelectionTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'processInstanceKey':null}",
        "{'processDefinitionId':'a','businessId':null}",
        "{'hasIncident':null}",
        "{'unknown':null}",
        "{'tenantId':null}",
        "{'businessId':{'$eq':null,'$neq':'a'}}",
        "{'startDate':{'$gt':'2030-01-31T12:00:00Z','$lt':null}}",
        "{'variables':[{'name':'a','value':{'$exists':true,'$in':null}}]}",
        "{'$or':null}",
        "{'$or':[]}",
        "{'processDefinitionId':'a','$or':[]}",
        "{'$or':[{}]}",
        "{'$or':[{'businessId':'a'},{'businessId':null}]}",
        "{'$or':[{'businessId':'a'},{'tags':[],'variables':[]}]}",
        "{'tags':[]}",
        "{'variables':[]}",
        "{'variables':[],'tags':[],'$or':[]}",
        "{'variables':[],'tags':[],'$or':[],'businessId':{'$in':[],'$notIn':[]}}",
        "{'processInstanceKey':{'$in':[],'$notIn':['1']}}",
        "{'businessId':{'$in':[],'$exists':true}}"
      })
  void refusesANullOrEmptyCondition(String filter) {
    assertThatThrownBy(() -> parseFilter(filter)).isInstanceOf(InvalidRequestException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "'processInstanceKey':{'$in':[],'$notIn':['1']},'$or':[] | 'processInstanceKey':{'$neq':1}",
        "'businessId':{'$like':'a*','$in':[],'$notIn':[]},'$or':[] | 'businessId':{'$like':'a*'}",
        "'$or':[{'variables':[],'tags':[],'elementId':{'$neq':'x','$in':[]}}] | '$or':[{'elementId':{'$neq':'x'}}]"
      },
      quoteCharacter = '`')
  void ignoresTheUnsetListsOfTheJavaClient(String clientFields, String plainFields) {
    assertThat(parseFilter("{'variables':[],'tags':[]," + clientFields + "}"))
        .isEqualTo(parseFilter("{" + plainFields + "}"))
        .isNotEqualTo(parseFilter("{}"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'errorMessage':{'$neq':'a'}}",
        "{'$or':[{'errorType':{'$notIn':['a'],'$exists':false}}]}",
        "{'variables':[{'name':'a','value':{'$neq':'1'}},{'name':'b','value':'1'}]}",
        "{'variables':[{'name':'a','value':'1'},{'name':'a','value':'2'}]}"
      })
  void refusesAConditionThatASearchWouldApplyDifferently(String filter) {
    assertThatThrownBy(() ->
            BatchRequests.checkDefinition(
                BatchDefinition.newBuilder()
                    .setCancel(true)
                    .setFilter(parseFilter(filter))
                    .build()))
        .isInstanceOf(InvalidRequestException.class);
  }

  @Test
  void listsTakeIntegers() {
    assertThat(parseFilter("{'processDefinitionVersion':{'$in':[1,'2'],'$notIn':[3]}}"))
        .isEqualTo(parseFilter("{'processDefinitionVersion':{'$in':['1','2'],'$notIn':['3']}}"));
  }

  @Test
  void elementStateRequiresAnActiveElement() {
    assertThat(parseFilter("{'$or':[{'elementInstanceState':'ACTIVE'}]}"))
        .isEqualTo(parseFilter("{'$or':[{'elementId':{'$exists':true}}]}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{'errorMessage':{'$exists':false}} | true",
        "{'$or':[{'errorType':{'$exists':false}}]} | true",
        "{'elementId':'a','hasElementInstanceIncident':false} | true",
        "{'elementInstanceState':'ACTIVE'} | true",
        "{'elementId':{'$neq':'a'}} | true",
        "{'businessId':{'$neq':'a'}} | true",
        "{'correlationKey':{'$exists':false}} | true",
        "{'variables':[{'name':'a','value':{'$like':'1*','$neq':'1'}}]} | true",
        "{'variables':[{'name':'a','value':'1'}]} | true",
        "{'correlationKey':'a'} | true",
        "{'elementId':{'$in':['a','process']}} | true",
        "{'elementId':{'$neq':'a'},'hasElementInstanceIncident':true} | true",
        "{'errorMessage':{'$like':'a*'}} | true",
        "{'elementId':'a','elementInstanceState':'ACTIVE','hasIncident':false} | false",
        "{'elementId':'a','hasElementInstanceIncident':true,'errorType':'b'} | false",
        "{'businessId':{'$neq':'a','$exists':true},'processDefinitionId':'process'} | false"
      },
      quoteCharacter = '`')
  void levelFourRefusesWhatAnOldLeaderAppliesDifferently(String filter, boolean isRefused) {
    BatchDefinition definition =
        BatchDefinition.newBuilder().setCancel(true).setFilter(parseFilter(filter)).build();

    assertThat(BatchFilterLevels.findRefusal(definition, 5, ids -> ids.contains("process")))
        .isEmpty();
    assertThat(
            BatchFilterLevels.findRefusal(definition, 4, ids -> ids.contains("process"))
                .isPresent())
        .isEqualTo(isRefused);
  }

  @Test
  void levelFourResolvesIncidentsByTheirError() {
    BatchDefinition definition =
        BatchDefinition.newBuilder()
            .setResolveWithRetries(1)
            .setFilter(parseFilter("{'errorMessage':{'$like':'a*'}}"))
            .build();

    assertThat(BatchFilterLevels.findRefusal(definition, 4, _ -> true)).isEmpty();
  }

  /** The Java client sends these bytes for an empty {@code in(...)}, and also for an unset one. */
  @Test
  @ExpectedFailure(message = "an empty $in selects nothing")
  void emptyListOfTheJavaClientIsNotIgnored() {
    String filter = "{'variables':[],'tags':[],'$or':[],'businessId':{'$like':'a*','$in':[]}}";

    assertThat(catchThrowable(() -> parseFilter(filter)))
        .as("an empty $in selects nothing")
        .isInstanceOf(InvalidRequestException.class);
  }

  private static InstanceFilter parseFilter(String json) {
    return BatchFilters.parseFilter(json.replace('\'', '"'));
  }
}
