"""Runs the payment sample of docs/mobile.md#kotlin, as it stands, while no edge can be reached.
--control: the edge is up."""

import os
import re
import subprocess
import sys
from pathlib import Path

page = (Path(os.environ["CHECKOUT"]) / "docs/mobile.md").read_text()
block = next(block for block in re.findall(r"```kotlin\n(.*?)```", page, re.DOTALL) if "showPending" in block)
Path("Sample.kt").write_text(
    """
import larkwire.*
object storage {{ var payment: String? = null }}
val json = "{{}}".toByteArray()
fun showReceipt(response: Response) = println("receipt: ${{response.head.status}}")
fun showPending() = println("pending")
suspend fun sample(larkwire: Client) {{
{}
}}
fun main(arguments: Array<String>): Unit = kotlinx.coroutines.runBlocking {{
    if (arguments.isEmpty()) java.net.URL("http://127.0.0.1:${{System.getenv("BACKEND_PORT")}}/edge/kill").readText()
    val client = Client(Config(edges = listOf("127.0.0.1:${{System.getenv("EDGE_PORT")}}"), rootPem = System.getenv("ROOT_PEM")))
    try {{
        sample(client)
    }} catch (escaped: RequestException) {{
        println("WRONG  the sample let this escape: $escaped")
        kotlin.system.exitProcess(41)
    }}
    kotlin.system.exitProcess(40)
}}
""".format(block[block.index("val payment") :])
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
