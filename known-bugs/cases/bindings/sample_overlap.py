"""Runs the payment sample of docs/mobile.md#kotlin, as it stands. The user taps twice while the edge is down.
The edge returns in time for the second tap, and dies again after the charge. The app shows "pending", and runs the
sample again later. --control: the user taps once, at the time of the second tap."""

import os
import re
import subprocess
import sys
from pathlib import Path

page = (Path(os.environ["CHECKOUT"]) / "docs/mobile.md").read_text()
block = next(block for block in re.findall(r"```kotlin\n(.*?)```", page, re.DOTALL) if "showPending" in block)
Path("Sample.kt").write_text(
    """
import kotlinx.coroutines.*
import larkwire.*
object storage {{ var payment: String? = null }}
val json = "{{}}".toByteArray()
var isPending = false
fun showReceipt(response: Response) = println("app: ${{response.head.status}} ${{String(response.body)}}")
fun showPending() = println("app: pending, and the handle is stored: ${{storage.payment != null}}").also {{ isPending = true }}
suspend fun sample(larkwire: Client) {{
{}
}}
suspend fun backend(path: String) = withContext(Dispatchers.IO) {{
    java.net.URL("http://127.0.0.1:${{System.getenv("BACKEND_PORT")}}$path").readText()
}}
fun main(arguments: Array<String>): Unit = runBlocking {{
    val client = Client(Config(edges = listOf("127.0.0.1:${{System.getenv("EDGE_PORT")}}"), rootPem = System.getenv("ROOT_PEM")))
    client.send(Request("https://api.example.com/open/hello/x"))
    backend("/edge/kill")
    launch {{ runCatching {{ client.send(Request("https://api.example.com/open/hello/x")) }} }}
    delay(2000)
    val first = launch {{ if (arguments.isEmpty()) sample(client) else delay(10_000) }}
    delay(7000)
    val second = launch {{ sample(client) }}
    first.join()
    println("app: the first tap has ended, and the handle is stored: ${{storage.payment != null}}")
    backend("/edge/start")
    withTimeout(30_000) {{ while (backend("/count/payments") == "0") delay(20) }}
    backend("/edge/kill")
    second.join()
    backend("/edge/start")
    check(isPending)
    delay(3000)
    sample(client)
    val charges = backend("/count/payments").toInt()
    println("${{if (charges > 1) "WRONG " else "ok    "}} $charges charge(s)")
    kotlin.system.exitProcess(if (charges > 1) 41 else 40)
}}
""".format(block[block.index("val payment") :].replace("/payments", "/payments?delay=2"))
)
path = os.environ["APP_CLASSPATH"]
subprocess.run(
    [os.environ["KOTLIN_HOME"] + "/bin/kotlinc", "-nowarn", "-cp", path, "-d", "sample", "Sample.kt"], check=True
)
sys.exit(
    subprocess.run(
        ["java", "-Djna.library.path=out/kotlin", "-cp", "sample:" + path, "SampleKt", *sys.argv[1:]], check=False
    ).returncode
)
