<?xml version="1.0" encoding="UTF-8"?>
<!-- maven.sh fills in the two versions between @ signs. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>larkwire</groupId>
  <artifactId>larkwire-android</artifactId>
  <version>@LARKWIRE@</version>
  <packaging>aar</packaging>
  <name>Larkwire</name>
  <description>The Larkwire client for Kotlin and Java, with an interceptor for OkHttp</description>
  <licenses>
    <license>
      <name>MIT</name>
    </license>
  </licenses>
  <dependencies>
    <dependency>
      <groupId>org.jetbrains.kotlin</groupId>
      <artifactId>kotlin-stdlib</artifactId>
      <version>@KOTLIN@</version>
    </dependency>
    <dependency>
      <groupId>org.jetbrains.kotlinx</groupId>
      <artifactId>kotlinx-coroutines-core-jvm</artifactId>
      <version>1.8.0</version>
    </dependency>
    <dependency>
      <groupId>com.squareup.okhttp3</groupId>
      <artifactId>okhttp</artifactId>
      <version>4.12.0</version>
    </dependency>
    <!-- JNA's jar has no native code for Android, and before 5.17 its AAR fails where pages have 16 KiB. -->
    <dependency>
      <groupId>net.java.dev.jna</groupId>
      <artifactId>jna</artifactId>
      <version>5.17.0</version>
      <type>aar</type>
    </dependency>
  </dependencies>
</project>
