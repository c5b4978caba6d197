package larkwire;

import java.io.IOException;
import okhttp3.MediaType;
import okhttp3.RequestBody;
import okio.BufferedSink;
import okio.ByteString;
import okio.HashingSink;
import okio.Okio;

/** The body of a write that OkHttp itself sends, whose bytes have to be known so that a repeat can be compared with it. */
final class OkHttpBody extends RequestBody {
    private final RequestBody body;
    /** Null unless the body has been read already. */
    private final ByteString content;
    private final Write write;

    OkHttpBody(RequestBody body, ByteString content, Write write) {
        this.body = body;
        this.content = content;
        this.write = write;
    }

    @Override
    public MediaType contentType() {
        return body.contentType();
    }

    @Override
    public long contentLength() throws IOException {
        return content == null ? body.contentLength() : content.size();
    }

    @Override
    public void writeTo(BufferedSink sink) throws IOException {
        if (content != null) {
            sink.write(content);
            return;
        }
        HashingSink hashing = HashingSink.sha256(sink);
        BufferedSink buffered = Okio.buffer(hashing);
        body.writeTo(buffered);
        buffered.close();
        write.hasEnded(hashing.hash());
    }
}
