<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId>
  <artifactId>app</artifactId>
  <version>1</version>
  <repositories>
    <repository>
      <id>larkwire</id>
      <url>file://${project.basedir}/../repository</url>
      <releases>
        <checksumPolicy>fail</checksumPolicy>
      </releases>
    </repository>
  </repositories>
  <dependencies>
    <dependency>
      <groupId>larkwire</groupId>
      <artifactId>larkwire-android</artifactId>
      <version>[0,)</version>
      <type>aar</type>
    </dependency>
  </dependencies>
</project>
