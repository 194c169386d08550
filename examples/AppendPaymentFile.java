import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Appends each non-empty line of a file through `nuvale gateway`, and prints the receipts.
 *
 * <p>A line's index determines its sequence number. After any failure or crash, run the same command
 * again: it appends only what is missing, and prints all receipts. Needs Java 17 and no library.
 */
public record AppendPaymentFile(HttpClient client, URI gateway, String token, long streamId) {
    private static final int LINES_PER_REQUEST = 500;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(5);

    public static void main(String[] arguments) throws IOException, InterruptedException {
        if (arguments.length != 5) {
            exitWithError(2, "usage: AppendPaymentFile URL TOKEN_FILE STREAM_ID FIRST_SEQUENCE FILE");
        }
        var appender = new AppendPaymentFile(
                HttpClient.newHttpClient(),
                URI.create(arguments[0]),
                Files.readString(Path.of(arguments[1])).strip(),
                Long.parseLong(arguments[2]));
        appender.appendFile(Path.of(arguments[4]), Long.parseLong(arguments[3]));
    }

    private void appendFile(Path file, long firstSequence) throws IOException, InterruptedException {
        // ISO 8859-1 maps each byte to one character, so the bytes of a line arrive unchanged.
        try (var allLines = Files.lines(file, ISO_8859_1)) {
            var lines = allLines.filter(line -> !line.isEmpty()).iterator();
            for (long sequence = firstSequence; lines.hasNext(); ) {
                var group = new ArrayList<String>();
                while (lines.hasNext() && group.size() < LINES_PER_REQUEST) {
                    group.add(lines.next());
                }
                String receipts = appendLines(group, sequence);
                System.out.print(receipts);
                if (System.out.checkError()) {
                    exitWithError(3, "cannot write the receipts");
                }
                sequence += receipts.lines().count();
            }
        }
    }

    /** Repeats the request while its outcome is unknown. Returns one receipt per line. */
    private String appendLines(List<String> lines, long firstSequence) throws InterruptedException {
        var path = "/v1/streams/" + streamId + "/entries?first_sequence=" + firstSequence;
        var request = HttpRequest.newBuilder(gateway.resolve(path))
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "text/plain")
                .timeout(REQUEST_TIMEOUT)
                .PUT(BodyPublishers.ofString(String.join("\n", lines), ISO_8859_1))
                .build();
        for (var deadline = Instant.now().plus(RETRY_TIMEOUT); ; Thread.sleep(RETRY_DELAY.toMillis())) {
            try {
                var response = client.send(request, BodyHandlers.ofString());
                if (response.statusCode() == 200) {
                    return response.body();
                }
                if (response.statusCode() < 500) {
                    exitWithError(1, "rejected: " + response.body());
                }
                System.err.println("outcome unknown: " + response.body());
            } catch (IOException error) {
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
