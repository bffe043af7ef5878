package io.tierflow.bpmn.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.bpmn.json.JsonDocuments;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VariableMappingsTest {
  private static final String VARIABLES = "{'car':{'make':'VW','year':1998,'owner':{'age':40}}}";

  /** Mappings are separated by semicolons, and have the form target=expression. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          car.make=car.make; car.year=car.year        | {'car':{'make':'VW','year':1998}}
          car.year=2000; age=car.owner.age + car.year | {'car':{'year':2000},'age':2040}
          car.owner.id=1; owner=car.owner             | {'car':{'owner':{'id':1}},'owner':{'age':40,'id':1}}
          car={id:1}; car.year=car.year; copy=car     | {'car':{'id':1,'year':null},'copy':{'id':1,'year':null}}
          d=date("2031-03-01"); e=d - duration("P1D") | {'d':'2031-03-01','e':'2031-02-28'}
          d=duration("PT50H"); copy=d; n=copy.days    | {'d':'PT50H','copy':'PT50H','n':2}
          car.due=date("2031-03-01"); n=car.due.year - car.year | {'car':{'due':'2031-03-01'},'n':33}
          a=[{d:date("2031-03-01")}]; n=a[1].d.month  | {'a':[{'d':'2031-03-01'}],'n':3}
          a={d:time("10:00:00"),n:1}; a.n=2; n=a.d.hour + a.n | {'a':{'d':'10:00:00','n':2},'n':12}
          d=date("2031-03-01"); d="text"; n=d + "!"   | {'d':'text','n':'text!'}
          a=10 / 0.5; s=string(a)                     | {'a':20,'s':'20'}
          a=10 / 3; b=a; s=string(b)                  | {'a':3.3333333333333335,'b':3.3333333333333335,'s':'3.3333333333333335'}
          d=duration("P1M") - duration("P1M"); e=d < duration("P1Y") | {'d':'P0M','e':true}
          twice=function(x) x * 2; n=twice(4)         | {'twice':null,'n':8}
          """)
  void sourcesSeeEarlierTargetsOverTheScope(String mappings, String expected) throws Exception {
    assertThat(evaluateMappings(mappings, "{}")).isEqualTo(expected);
  }

  @Test
  void dottedTargetExtendsTheObjectOfTheDestination() throws Exception {
    assertThat(evaluateMappings("car.make=car.make; car.year=car.year", "{'car':{'id':7}}"))
        .isEqualTo("{'car':{'id':7,'make':'VW','year':1998}}");
  }

  private static String evaluateMappings(String text, String destination) throws Exception {
    List<VariableMappings.Mapping> mappings = new ArrayList<>();
    for (String mapping : text.split("; ", -1)) {
      int index = mapping.indexOf('=');
      mappings.add(
          new VariableMappings.Mapping(
              Expression.parse(mapping.substring(index)),
              List.of(mapping.substring(0, index).split("\\.", -1))));
    }
    byte[] results =
        JsonDocuments.joinObject(
            new VariableMappings(mappings)
                .evaluateMappings(createLookup(VARIABLES), createLookup(destination), 0));
    return new String(results, UTF_8).replace('"', '\'');
  }

  private static VariableLookup createLookup(String json) throws Exception {
    return VariableLookup.of(JsonDocuments.splitObject(json.replace('\'', '"').getBytes(UTF_8)));
  }
}
