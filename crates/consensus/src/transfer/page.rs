//! The request and the response of every transfer.

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::encoding::encode;

pub const MAX_PAGE_ITEMS: usize = 256;
pub const MAX_PAGE_BYTES: usize = 2 << 20;

/// Asks for consecutive items, or for the part of the first one that starts at `offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PageRequest {
    pub first_index: u64,
    pub item_count: u32,
    pub offset: u32,
    pub max_bytes: u32,
}

impl PageRequest {
    pub fn get_item_count(&self) -> usize {
        (self.item_count as usize).clamp(1, MAX_PAGE_ITEMS)
    }

    pub fn get_max_bytes(&self) -> usize {
        (self.max_bytes as usize).min(MAX_PAGE_BYTES)
    }

    pub(super) fn get_end_index(&self) -> u64 {
        self.first_index.saturating_add(self.item_count.into())
    }
}

/// Names its request, so a late or repeated page is never mistaken for the response to another.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Page<Item> {
    pub request: PageRequest,
    pub content: PageContent<Item>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PageContent<Item> {
    /// One or more of the first requested items.
    Items(Vec<Item>),
    /// `max_bytes` of an encoded item whose length is `item_bytes`, or the rest of it.
    Fragment { item_bytes: u32, bytes: Vec<u8> },
    /// The sender lacks the first item, or cannot read it now.
    Unavailable,
}

pub(crate) fn measure_item(item: &impl BorshSerialize) -> usize {
    borsh::object_length(item).expect("the item is in memory")
}

impl<Item: BorshSerialize> Page<Item> {
    /// `items` start at `request.first_index`.
    pub fn from_items(request: PageRequest, items: impl IntoIterator<Item = Item>) -> Self {
        let mut items = items.into_iter().take(request.get_item_count()).peekable();
        let content = match items.peek() {
            None => PageContent::Unavailable,
            Some(first) if Self::needs_fragments(request, first) => {
                return Self::from_encoded_item(request, &encode(first));
            }
            Some(_) => {
                let mut total_bytes = 0;
                let fits = |item: &Item| {
                    total_bytes += measure_item(item);
                    total_bytes <= request.get_max_bytes()
                };
                PageContent::Items(items.take_while(fits).collect())
            }
        };
        Self { request, content }
    }

    pub fn needs_fragments(request: PageRequest, first_item: &Item) -> bool {
        request.offset > 0 || measure_item(first_item) > request.get_max_bytes()
    }

    pub fn from_encoded_item(request: PageRequest, encoded: &[u8]) -> Self {
        let remaining = encoded.get(request.offset as usize..).unwrap_or_default();
        let bytes = remaining[..remaining.len().min(request.get_max_bytes())].to_vec();
        Self { request, content: PageContent::Fragment { item_bytes: encoded.len() as u32, bytes } }
    }
}
