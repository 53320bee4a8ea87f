<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.highwater</groupId>
    <artifactId>highwater</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>highwater-agent</artifactId>
  <description>The switch: classify, count, report.</description>

  <dependencies>
    <dependency>
      <groupId>org.highwater</groupId>
      <artifactId>highwater-wire</artifactId>
    </dependency>
    <dependency>
      <groupId>org.highwater</groupId>
      <artifactId>highwater-traffic</artifactId>
    </dependency>
    <dependency>
      <groupId>com.dynatrace.hash4j</groupId>
      <artifactId>hash4j</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- The manifest lists the jars that a switch needs, so that it opens no others. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive>
            <manifest>
              <addClasspath>true</addClasspath>
            </manifest>
          </archive>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
