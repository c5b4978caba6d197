#!/usr/bin/env python3
"""An upload whose source has failed does not reach its backend as a whole one.

The source fails half way, and the app's code catches that and returns: a flow for `writeAll`, and an OkHttp body.
Control: it lets the failure through.
"""

from rig import Backend, Edge, main, need, reply
from rig.jvm import app

APP = r"""
import java.io.IOException
import kotlinx.coroutines.flow.*
import kotlinx.coroutines.runBlocking
import larkwire.*

fun main() {
    val source = flow { emit(ByteArray(100_000)); throw IOException("the file is gone") }
    Kit.say("flow", Kit.attempt {
        runBlocking {
            val call = Kit.client().upload(Request(Kit.URL + "/flow", "PUT"))
            call.writeAll(source.catch { if (Kit.CONTROL) throw it })
            call.head().status
        }
    })
    Kit.say("okhttp", Kit.fetch(Kit.installed().build(), Kit.to("/okhttp").put(Kit.written { sink ->
        try {
            runBlocking { source.collect { sink.write(it) } }
        } catch (failure: IOException) {
            if (Kit.CONTROL) throw failure
        }
    })))
    Runtime.getRuntime().halt(0)
}
"""


def shows():
    backend = Backend(lambda _: reply())
    need(len(app(APP, Edge(backend), kotlin=True)) == 2, "not both uploads ended")
    print("the backend got", [(it.target, len(it.body)) for it in backend.seen])
    return bool(backend.seen)


main(shows)
