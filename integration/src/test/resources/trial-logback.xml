<configuration>
  <!-- The workers warn of every failed call. TRIAL_LOG_LEVEL=WARN shows those lines. -->
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %msg %ex{1}%n</pattern>
    </encoder>
  </appender>
  <logger name="io.tierflow" level="INFO"/>
  <root level="${TRIAL_LOG_LEVEL:-OFF}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
