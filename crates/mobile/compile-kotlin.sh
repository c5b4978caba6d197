#!/usr/bin/env bash
# Compiles the Kotlin binding and the interceptor:  compile-kotlin.sh SOURCES CLASSES
# It needs Kotlin in $KOTLIN_HOME, a JDK, and the jars of JNA, OkHttp and Okio in $CLASSPATH.
set -euo pipefail
sources=$1 classes=$2
home=${KOTLIN_HOME:?set it to the folder that holds bin/kotlinc and lib}
jars=$CLASSPATH:$home/lib/kotlin-stdlib.jar:$home/lib/kotlinx-coroutines-core-jvm.jar
"$home/bin/kotlinc" -nowarn -module-name larkwire -cp "$jars" -d "$classes" "$sources"
javac --release 8 -Xlint:-options -cp "$jars:$classes" -d "$classes" "$sources"/larkwire/*.java
