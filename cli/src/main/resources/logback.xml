<configuration>
  <!-- The elections of the warm-up's throwaway cluster would read like those of this node. -->
  <turboFilter class="ch.qos.logback.classic.turbo.MDCFilter">
    <MDCKey>warmUp</MDCKey>
    <Value>true</Value>
    <OnMatch>DENY</OnMatch>
  </turboFilter>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- Control characters are replaced, so that a client's text cannot forge a line. -->
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0} %replace(%msg){'\p{Cntrl}',' '}%n</pattern>
    </encoder>
  </appender>
  <logger name="io.tierflow" level="${TIERFLOW_LOG_LEVEL:-INFO}"/>
  <!-- feel-engine logs the values of variables. -->
  <logger name="org.camunda.feel" level="OFF"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
