<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.highwater</groupId>
    <artifactId>highwater</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>highwater-system-tests</artifactId>
  <description>Tests of the whole product, on real processes.</description>

  <dependencies>
    <dependency>
      <groupId>org.highwater</groupId>
      <artifactId>highwater-lab</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <!-- These tests mostly wait for epochs to pass. Below 16 cores they run one by one. -->
          <forkCount>0.125C</forkCount>
          <systemPropertyVariables>
            <highwater.lib>${project.basedir}/../lab/target/lib</highwater.lib>
          </systemPropertyVariables>
          <environmentVariables>
            <HIGHWATER_NO_BUILD>1</HIGHWATER_NO_BUILD>
          </environmentVariables>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <skipIfEmpty>true</skipIfEmpty>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
