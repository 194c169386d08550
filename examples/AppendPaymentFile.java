import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Appends each non-empty line of a file through `nuvale gateway`, and prints the receipts. A line
 * ends with LF or CRLF. For messages of several lines, such as XML, see docs/integrate/gateway.md.
 *
 * <p>A line's index determines its sequence number. After any failure or crash, run the same command
 * again: it appends only what is missing, and prints all receipts. Needs Java 17 and no library.
 */
public record AppendPaymentFile(HttpClient client, URI gateway, String token, long streamId) {
    private static final int LINES_PER_REQUEST = 500;
    /** A request ends with the line that reaches this length. The gateway's limit is 32 MiB. */
    private static final int BYTES_PER_REQUEST = 16 << 20;
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(5);

    public static void main(String[] arguments) throws IOException, InterruptedException {
        if (arguments.length != 5) {
            exitWithError(2, "usage: AppendPaymentFile URL TOKEN_FILE STREAM_ID FIRST_SEQUENCE FILE");
        }
        var appender = new AppendPaymentFile(
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build(),
                URI.create(arguments[0]),
                Files.readString(Path.of(arguments[1])).replace("\uFEFF", "").strip(),
                Long.parseLong(arguments[2]));
        appender.appendFile(Path.of(arguments[4]), Long.parseLong(arguments[3]));
    }

    private void appendFile(Path file, long firstSequence) throws IOException, InterruptedException {
        try (var input = new BufferedInputStream(Files.newInputStream(file))) {
            var lines = new ByteArrayOutputStream();
            // The gateway skips the mark, so it does not make the first line an entry.
            input.mark(BYTE_ORDER_MARK.length);
            if (Arrays.equals(input.readNBytes(BYTE_ORDER_MARK.length), BYTE_ORDER_MARK)) {
                lines.write(BYTE_ORDER_MARK);
            } else {
                input.reset();
            }
            for (long sequence = firstSequence; copyLines(input, lines); ) {
                String receipts = appendLines(lines.toByteArray(), sequence);
                System.out.print(receipts);
                if (System.out.checkError()) {
                    exitWithError(3, "cannot write the receipts");
                }
                sequence += receipts.lines().count();
                // The gateway treats the first line of a body as that of a file, and skips an empty one.
                lines.reset();
                lines.write('\n');
            }
        }
    }

    /**
     * Copies the bytes of the next lines unchanged, and returns whether any line is non-empty.
     * BufferedReader and Files.lines would also end a line at a CR, which the gateway does not.
     */
    private static boolean copyLines(InputStream input, ByteArrayOutputStream output) throws IOException {
        int entryCount = 0;
        int lineLength = 0;
        boolean hasContent = false;
        for (int value; entryCount < LINES_PER_REQUEST && (value = input.read()) != -1; ) {
            output.write(value);
            if (value == '\n' && hasContent) {
                entryCount++;
                if (output.size() >= BYTES_PER_REQUEST) {
                    break;
                }
            }
            lineLength = value == '\n' ? 0 : lineLength + 1;
            hasContent = lineLength > (value == '\r' ? 1 : 0);
        }
        return entryCount > 0 || hasContent;
    }

    /** Repeats the request while its outcome is unknown. Returns one receipt per line. */
    private String appendLines(byte[] lines, long firstSequence) throws InterruptedException {
        var path = "/v1/streams/" + streamId + "/entries?first_sequence=" + firstSequence;
        var request = HttpRequest.newBuilder(gateway.resolve(path))
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "text/plain")
                .PUT(BodyPublishers.ofByteArray(lines))
                .build();
        for (var deadline = Instant.now().plus(RETRY_TIMEOUT); ; Thread.sleep(RETRY_DELAY.toMillis())) {
            var exchange = client.sendAsync(request, BodyHandlers.ofString());
            try {
                // HttpRequest.timeout would cover only the headers of the response.
                var response = exchange.get(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
                if (response.statusCode() == 200) {
                    return response.body();
                }
                if (response.statusCode() < 500) {
                    exitWithError(1, "rejected: " + response.body());
                }
                System.err.println("outcome unknown: " + response.body());
            } catch (ExecutionException | TimeoutException error) {
                exchange.cancel(true);
                System.err.println("outcome unknown: " + error);
            }
            if (Instant.now().isAfter(deadline)) {
                exitWithError(3, "no receipt from sequence " + firstSequence + " on: run the command again");
            }
        }
    }

    private static void exitWithError(int exitCode, String message) {
        System.err.println(message);
        System.exit(exitCode);
    }
}
