<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.tierflow.examples</groupId>
  <artifactId>shipment</artifactId>
  <version>1</version>
  <description>The libraries of ShipmentWorker.java and EventIngester.java.</description>

  <!-- The .mvn directory here keeps Maven from using the repository's, whose options need JDK 25. -->
  <dependencies>
    <dependency>
      <groupId>io.camunda</groupId>
      <artifactId>camunda-client-java</artifactId>
      <version>8.9.0</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
      </plugin>
    </plugins>
  </build>
</project>
