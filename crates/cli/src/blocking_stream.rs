//! Waits on a standard stream that another process has made non-blocking.

use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsFd;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;

pub struct BlockingStream<Stream>(pub Stream);

impl<Stream: AsFd> BlockingStream<Stream> {
    fn retry_when_ready<T>(
        &mut self,
        flags: PollFlags,
        mut operation: impl FnMut(&mut Stream) -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            match operation(&mut self.0) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    retry_on_intr(|| poll(&mut [PollFd::new(&self.0, flags)], None))?;
                }
                result => return result,
            }
        }
    }
}

impl<Stream: AsFd + Read> Read for BlockingStream<Stream> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.retry_when_ready(PollFlags::IN, |stream| stream.read(buffer))
    }
}

impl<Stream: AsFd + Write> Write for BlockingStream<Stream> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.retry_when_ready(PollFlags::OUT, |stream| stream.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.retry_when_ready(PollFlags::OUT, Write::flush)
    }
}
