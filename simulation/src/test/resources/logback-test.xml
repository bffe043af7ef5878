<configuration>
  <appender name="simulation" class="io.tierflow.simulation.cluster.SimulationLog"/>
  <logger name="io.tierflow" level="${simulation.log:-WARN}"/>
  <root level="ERROR">
    <appender-ref ref="simulation"/>
  </root>
</configuration>
